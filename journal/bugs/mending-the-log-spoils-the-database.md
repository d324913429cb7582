# Mending the log corrupted a sound database

Status: fixed

**How it showed.** `a_lost_block_is_mended_wherever_the_kills_fall` failed in about one round of 20,000.

**Cause.** SQLite starts a folded log again by writing a new header. A kill before the parity's two slots were rewritten left them describing the old log. If a block beyond the older slot's length was then lost, that slot "restored" the old header, and SQLite replayed some of the old commits over a database that had them all.

**Fix.** A slot never replaces a sound header with an earlier one.

**Test.** `a_log_that_was_being_started_again_is_not_brought_back` in `crates/store/tests/store.rs`, which does not depend on timing. It failed before the fix.

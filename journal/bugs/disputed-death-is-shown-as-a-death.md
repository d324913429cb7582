# A dispute between dead and alive was shown and exported as dead

Status: fixed

**How it showed.** A search gave "Dead" as her status, and the export said `believed_dead`. It was found by an
independent test of the desk.

**Cause.** The first of the concurrent values was taken as the status.

**Fix.** `Entry::status` is "disputed" whenever the values differ. Pages show every account, and the export gives no
status.

**Test.** `a_disputed_death_is_neither_shown_nor_exported_as_a_death` in `crates/lab/tests/desk/telling.rs`.

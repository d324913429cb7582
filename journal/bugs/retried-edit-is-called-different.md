# The same command with the same key is refused

Status: fixed

**How it showed.** An independent test of the command line repeated `floodline edit` after another device's status had arrived, and got `key_reused`.

**Cause.** The command adds a `kept/` note if it settles a dispute, and that note was part of the write's digest.

**Fix.** The digest leaves out the `kept/` note of a field that the write sets, as it leaves out `seen`.

**Test.** `a_retry_may_gain_or_lose_the_note_that_settles_a_dispute` in `crates/replica/src/client/retries.rs`.

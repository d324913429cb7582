# A shelter held stranded writes, and its searches said nothing of them

Status: fixed

**How it showed.** An independent test of the store damaged one of a phone's writes. The shelter took the later ones, and answered searches as if it had nothing.

**Cause.** Nothing reported the writes that wait at a hub.

**Fix.** See [the timer](timer-shows-write-without-its-past.md): the same notice covers them.

**Test.** The story `no-timer-shows-a-write-without-its-past` in `crates/lab/tests/stories/mended`.

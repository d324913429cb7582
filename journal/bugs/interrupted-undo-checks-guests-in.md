# An interrupted undo checked departed guests in for good

Status: fixed

**How it showed.** An independent test of recent fixes stopped `revoke --undo-since` part way, and repeated it. Guests who had left were present, and were not listed.

**Cause.** [Putting back a check-out](undo-launders-a-false-guest.md) takes a set and then an unset. The set replaced the thief's value, so the next run found nothing to undo.

**Fix.** Such a set is known by its stamp, which names a check-out, or by its empty name. One that still stands is void, so the next run finishes the work.

**Cost and limits.** The guest shows as present until the command is repeated.

**Test.** `an_undo_that_is_cut_short_before_a_check_out_is_finished_by_the_next` in `crates/replica/src/membership/undoing/departures.rs`.

# A past stay that a thief had written over did not come back

Status: fixed

**How it showed.** In an independent test of the operator's tools, no search found the real guest after `revoke --undo-since`, and the command listed nothing.

**Cause and fix.** They are those of [the false guest](undo-launders-a-false-guest.md). The details that are set first are those that the roster kept at the real check-out.

**Test.** `a_past_stay_that_a_thief_wrote_over_comes_back` in `crates/replica/src/membership/undoing/departures.rs`.

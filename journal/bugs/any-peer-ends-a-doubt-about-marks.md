# A peer that never had a lost mark ends the doubt about it

Status: open

**How it showed.** It was found while [the same fault was fixed for thin links](thin-link-opens-a-doubtful-kiosk.md).

**Cause.** A device does not know what the unusable part of a drive held. So it opens its kiosk once it has caught up with its camp, a vehicle or another shelter, which may never have had that part.

**Attempts.** None. A fix needs a drive to state what it holds in a place that outlasts the damage. Otherwise only a whole drive or a person could open the kiosk again.

**Test.** `known_bug_no_peer_vouches_for_the_rest_of_a_drive_that_it_never_had` in `crates/replica/src/thin/fault_tests.rs`.

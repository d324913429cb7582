# An amount on an age that had been unset passed for the unsetting device's word

Status: fixed

**How it showed.** A shelter unset a child's age, and a phone added 30 to it. The value read 30, by the shelter, without `counted`. The desk relies on `counted` to take an age that amounts have changed for unclear. It was found by a reading of the view, and reproduced on two replicas.

**Cause.** `counted` was not given for a removal that [an amount has restarted](count-vanishes-at-zero.md).

**Fix.** It is 0 for such a removal too, as the API says.

**Test.** `a_count_that_restarts_from_an_unset_says_that_amounts_have_changed_it` in `crates/replica/src/client/view.rs`.

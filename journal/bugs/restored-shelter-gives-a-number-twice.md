# A shelter that had lost its store gave a volunteer's number out again

Status: fixed

**How it showed.** That phone's sighting did not reach the shelter. It was found by an independent test of the operator's tools.

**Cause.** A new number was checked only against the desk's rows, which were lost with the store.

**Fix.** It is checked against the membership too. A shelter still cannot know of a volunteer whom no surviving device has met, or before it has caught up.

**Test.** `a_number_is_not_given_again_though_the_desk_has_no_row_for_it` in `crates/node/src/joining/reception.rs`.

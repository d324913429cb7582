# Adding a detail to a place moved a child between camps

Status: fixed

**How it showed.** Another camp changed "Ward" to "Ward 3". It was found by an independent test of casework at the desk.

**Cause.** Anything but a respelling put the place in the editor's camp.

**Fix.** The desk asks which camp is meant, if one name contains the other or they share a word.

**Test.** `a_fuller_name_for_a_place_in_another_camp_asks_which_camp_is_meant` in `crates/lab/tests/desk/accounts.rs`.

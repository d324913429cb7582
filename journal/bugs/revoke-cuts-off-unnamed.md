# Revoking a shelter did not name the volunteers that it had readmitted

Status: fixed

**How it showed.** In an independent test of the operator's commands, a volunteer was readmitted by a shelter that was later revoked too. She was cut off again, and the command did not say so.

**Cause.** The command listed only the volunteers that the shelter had enrolled.

**Fix.** It lists those for whom no other shelter vouches, by the same rule that cuts them off. `floodline devices --json` gives each volunteer's `vouched_by`.

**Test.** `revoking_a_shelter_names_the_volunteers_that_only_it_had_readmitted` in `crates/cli/tests/cli/rulings.rs`.

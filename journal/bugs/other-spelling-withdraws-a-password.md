# A volunteer with the other spelling of a name cost an administrator his password

Status: fixed

**How it showed.** An independent tester, a model, gave release 0.3.0 an administrator "José" and a volunteer "José" with a separate accent. After an upgrade, the administrator's password no longer unlocked the folder.

**Cause.** A password's slot was taken to belong to the first account of either spelling, and a volunteer's password is withdrawn.

**Fix.** The slot belongs to the account that is noted on it. With no note, a slot from 0.3.0 belongs to the account with its exact spelling, and any other to an account that may unlock.

**What it cost.** Nothing that users see.

**Test.** `a_volunteer_with_the_other_spelling_of_a_name_costs_an_administrator_no_password` in `crates/node/src/accounts.rs`.

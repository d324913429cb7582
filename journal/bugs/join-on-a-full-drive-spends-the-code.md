# Joining at a shelter on a full drive spent the code

Status: fixed

**How it showed.** `join` told the volunteer to move closer. Once the drive had room, it said that somebody had already used the code. It was found by an independent test of the operator's tools.

**Cause.** The shelter took the code's place before it stored the admission. If storing failed, it kept the place and hung up with no answer.

**Fix.** It gives the place back and says that its disk is full or has failed, to a new volunteer and to a returning one. That adds one answer to the protocol for joining.

**Test.** `a_shelter_on_a_full_drive_tells_a_volunteer_so_and_keeps_the_code_good` in `crates/cli/tests/cli/store.rs`.

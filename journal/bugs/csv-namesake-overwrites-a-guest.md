# Two guests of one name became one

Status: fixed

**How it showed.** R-104 in bed 40 took the place of R-003 in bed 3. It was found by an independent test of the desk.

**Cause.** Foreign ids were ignored when a row was matched to a guest.

**Fix.** A guest keeps the digest of their id, and a row with another id is never theirs. A row that would change a
guest waits for the end of the file, so that the guest's own row claims them first.

**Test.** `namesakes_stay_two_guests_and_an_id_follows_its_own_guest` in `crates/lab/tests/desk/sheets.rs`.

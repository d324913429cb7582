# A guest who left and came back on one day was not checked in again

Status: fixed

**How it showed.** An independent tester, a model, imported a guest's departure, and then a list with a new arrival on that day. The guest stayed checked out, and the new arrival became a dispute with the old.

**Cause.** An arrival counts from the start of its day and a departure from the end, so the arrival was never the later.

**Fix.** The row is in doubt, and `--namesakes new` makes it a new stay. Checking the guest in without asking was rejected: a daily register's column "Date" is read as an arrival, and that morning's register would undo the check-out.

**Cost.** Such a register now has a row left out, with the question, where it had a remark.

**Test.** `an_import_asks_whether_a_guest_came_back_on_the_day_that_they_left` in `crates/lab/tests/desk/backdated.rs`.

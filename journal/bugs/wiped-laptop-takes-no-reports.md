# A wiped laptop refuses new reports until its whole history has crossed a thin link

Status: fixed

**How it showed.** An independent test of the operator's tools wiped a laptop with a link of 300 bit/s. All 13 new reports in the next 130 seconds were refused as "catching up", with 11 minutes still to go. Taking in its drive ends the wait, and so does `floodline carry-on`.

**Cause.** A shelter that is behind what its neighbours remember of it refuses every request but status and rulings, as P36 requires.

**Attempts.** Taking new records meanwhile broke causal order, and was withdrawn. An independent test of that change saw such a record at a third shelter beside an older version of one that its writer had shown.

**Fix.** A new record now [depends on the forgotten positions](any-vehicle-ends-a-wiped-laptops-wait.md), so the shelter takes it, shows it and lets it be edited. If those positions never come, `floodline carry-on` writes it again.
The shelter still refuses a session from before the wipe. It refuses every write while some of the positions may have been on its lost disk alone, and searches and lists until its history is back.

**Cost.** The record stays *saved*, and no other device shows it, until then.

**Test.** `a_wiped_shelter_takes_new_reports_while_its_history_comes_back` in `crates/replica/src/thin/fault_tests.rs`. `a_shelter_that_knows_that_it_is_behind_makes_no_write_that_is_shown_without_its_past` guards against the attempt's fault.

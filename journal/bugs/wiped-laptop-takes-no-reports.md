# A wiped laptop refused new reports until its whole history had crossed a thin link

Status: fixed

**How it showed.** An independent test of the operator's tools wiped a laptop with a link of 300 bit/s. All 13 new reports in the next 130 seconds were refused as "catching up", with 11 minutes still to go.

**Cause.** A shelter that was behind what its neighbours remembered of it refused every request but status and rulings.

**Fix.** It takes new records, and reads those that it has made since it started, as a repaired shelter does. It cannot have shown those before.

**Cost and limits.** Searches, edits, and records about earlier ones still wait, and so does a client whose token is ahead of the log. A new record does not depend on what the lost disk had shown, just as when the wiped laptop is alone.

**Test.** `a_wiped_shelter_takes_new_reports_while_its_history_comes_back` in `crates/replica/src/thin/fault_tests.rs`.

# A stay whose check-out was in dispute answered a later report

Status: fixed

**How it showed.** A guest was checked out while another desk corrected her age. A report that was filed afterwards, and linked to her, left the list of the missing. It was found by an independent test of the clients.

**Cause.** A check-out that was in dispute did not count as an end of the stay.

**Fix.** Such a stay answers only the reports from before the check-out.

**Test.** `a_stay_whose_check_out_is_in_dispute_answers_only_the_reports_from_before_that` in `crates/lab/tests/desk/telling.rs`.

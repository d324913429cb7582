# A year of birth in a column of dates makes a child 121

Status: fixed

**How it showed.** An independent test of the desk and its imports typed 2019 into such a column, which a spreadsheet takes for a day of 1905. The kiosk gave the child's place. Another found that the ages 300 and "abc" were imported with no remark.

**Cause.** Any date of birth was believed, and nothing reported an age that could not be read.

**Fix.** A birth before 1906 gives an unclear age, which counts as a child's. Unclear ages get remarks.

**Test.** `an_age_that_cannot_be_read_is_remarked_on_and_protects_its_guest` in `crates/lab/tests/desk/answers.rs`.

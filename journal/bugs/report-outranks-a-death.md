# A report that was filed after a death outranked it

Status: fixed

**How it showed.** Men who had been confirmed dead were listed and exported as missing. One who had been a guest was shown as "In a shelter". It was found by an independent test of casework at the desk.

**Cause.** One relation ordered all entries. A report outdated a death, and a stay answered the report, so the order could run in a circle. An entry was dropped even if what outdated it was dropped too.

**Fix.** `crates/desk/src/news/order.rs` works in three steps that do not feed back. It orders each status of each entry, and ignores times wherever they make a circle. Check-outs then replace the sightings that they end. Reports as filed come last, and a death answers them all.

**Cost.** Not measured. No stored format changes.

**Test.** `a_report_that_is_filed_after_a_death_does_not_bury_it` and `a_report_does_not_put_a_stay_after_a_death` in `crates/lab/tests/desk/latest.rs`.

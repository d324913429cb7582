# A guest's stay was taken for one moment

Status: fixed

**How it showed.** A confirmed guest stayed on the list of the missing if she had checked in before the report was
filed. After a check-out, the kiosk still gave her shelter from a sighting there. It was found by an independent attempt
to break the fixes.

**Cause.** A guest's entry was ordered only by its check-in.

**Fix.** A view says when each guest was checked out. A stay answers a report from before its end, and its end
supersedes sightings at that shelter.

**Cost.** A roster's view lists its departed guests' fields.

**Test.** `a_stay_answers_a_report_filed_during_it_and_its_end_is_the_end_of_sightings_there` in
`crates/lab/tests/desk/telling.rs`; `a_late_check_out_hides_no_news_from_elsewhere_and_answers_no_later_report` in
`crates/lab/tests/desk/telling.rs`.

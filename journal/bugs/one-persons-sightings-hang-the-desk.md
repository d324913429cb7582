# One person with many sightings stalled the kiosk and the totals

Status: fixed

**How it showed.** An independent tester, a model, logged 1,000 sightings in answer to one report. A kiosk search took 33 s, and one more sighting stopped the totals for over 60 s.

**Cause.** Working out a person was quadratic, since each test of an expiry walked the report's neighbours. The totals did it for every entry, and the kiosk for every batch of hits.

**Fix.** A graph keeps its withdrawn imports by key, sorts entries into people by union and find, and remembers each person until it changes. The totals and the privacy screen go through each set of linked entries once.

**Cost and limits.** The search takes under a second: [the figures](../one-rule-for-people.md#cost). Ordering a person's accounts has since become linear for the usual shapes, and pages have threads of their own: [the figures and the limits](../the-desk-on-large-inputs.md#one-person-with-many-entries).

**Test.** `a_person_is_worked_out_once_for_all_their_entries_and_again_after_a_change` in `crates/desk/src/people.rs`, and `thousands_of_sightings_take_a_few_comparisons_each` in `crates/desk/src/news/order/tests.rs`.

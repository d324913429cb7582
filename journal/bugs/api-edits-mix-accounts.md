# A status and a place that API clients wrote apart were shown as one account

Status: fixed

**How it showed.** We found it while fixing [the same fault at the desk](kept-status-takes-the-rejected-date.md). One client set a sighting's status to "dead", another set its place to "Ward", and the pages said "Dead, Ward". A date or a camp that was written alone went by the clocks.

**Cause.** The API and the command line write only the fields that they are given, and a record did not say that two edits of different fields were concurrent.

**Attempts.** Showing both readings of every such edit put ordinary corrections in doubt, so we withdrew it. The device cannot write the other fields again, because the API promises that edits of different fields merge.

**Fix.** When an edit leaves alone a part of the account that has been edited before, the device notes in the same update which of those edits its writer had seen (`client/device_notes.rs`). A view gives that as the value's `after`, and its fields merge as before.
The desk shows a status and a place that were written apart as a dispute, in which staff keep either or both. A camp that was written apart from its place is shown beside the other, and such a date counts as unknown.

**Cost and limits.** Such an edit has one more short field. Its bytes were not measured. Earlier releases wrote no notes, so their API edits of two parts on two devices now count as written apart.
At first so did a camp or a date that their desks had corrected, which broke an independent test of upgrades. Those go by the clocks, as before.
A value that is written again or put back loses its note, and is not doubted. Nor is a desk's status for an entry that had no place.

**Test.** `a_status_and_a_place_that_api_clients_write_apart_are_not_mixed`, `commands_that_set_a_status_and_a_place_apart_make_a_dispute_with_three_answers` and `a_death_does_not_take_a_date_that_an_api_client_wrote_for_the_living` in `crates/lab/tests/desk/accounts.rs`; `no_clock_gives_a_place_the_camp_that_another_device_wrote_alone` in `crates/api/src/places.rs`.

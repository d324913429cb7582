# Two shelters that imported one roster, and each added a guest, had two rosters

Status: fixed

**How it showed.** It was a documented limit. One of the two lists had only its added guest.

**Cause.** Twins were merged guest by guest, and each record that still had a guest got a tile and a page.

**Options.** Deriving a roster's id from its camp and place would remove twins altogether. It was not built. A record's id is the id of the update that made it: `RecordId` is an alias of `UpdateId`, and the id's writer decides the record's camp, district and right to expire. A derived id needs a new kind of create in the stored format and on the wire, and old twins would still need all of the merging, since shelters migrate while they are apart.

**Fix.** The tiles, the page and the printed list show the records that share an import key and a place as one roster.

That left a second fault: renaming the roster renamed one record, and the guests who were added to the other then had a roster under the old name. The form now renames every record that its page shows as that roster.

**Cost and limits.** A rename is one write for each copy. A copy that reaches the shelter only afterwards has a name that nobody here has seen, and is listed under that name.

**Test.** `renaming_a_roster_that_two_shelters_imported_renames_both_copies` and `a_roster_that_two_shelters_imported_is_one_though_each_has_added_a_guest` in `crates/lab/tests/desk/twins.rs`. `a_guests_twin_does_not_outlive_a_correction_or_a_check_out` now expects each guest once on each of the two pages, where it was once on both together.

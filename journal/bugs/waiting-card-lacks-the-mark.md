# The waiting card gave a protected person's place with no warning

Status: fixed

**How it showed.** A sighting at a refuge was linked to a marked report. The card for another searcher gave the place, and no
mark. It was found by an independent test of the clients.

**Cause.** The card looked only at that entry's own mark. The staff's lists did the same when a browser printed them.

**Fix.** The waiting page, the search and a person's page warn of every entry that the kiosk would withhold, unlinked namesakes
included. A roster or the list of the missing goes on paper only from its *Print* page.
An independent test of that fix found that the other people on a person's page still had no warning, and that the warning ran off a
phone's screen. Both are mended.

**Cost.** Those pages also ask for the list of marks.

**Test.** `staff_are_warned_wherever_they_could_tell_a_searcher_of_a_marked_person` in `crates/lab/tests/desk/protecting.rs`.

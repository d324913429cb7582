# An erasure missed some of its person's entries, and hid some of other people's

Status: fixed

**How it showed.** Three independent testers, all models, found that an erased person came back as another shelter's copy of her row, as a sighting that was logged from a straggler's page, through an import after her roster was renamed, and through a visitor's card from a backup. They also found that an erasure hid a namesake's death and another family's imported report, though staff had ruled both apart.

**Cause.** The screen had its own rule for who is one person. It followed one link, knew nothing of copies of guests or of drafts, and heeded only a verdict on that very link. The form for an erasure listed a guest's copies only if both were listed. An import knew a roster's erased guests only by its present name.

**Fix.** The screen and the form both use `floodline_api::People`. A straggler is an entry that was made as an erased entry or as another straggler, and that the rule still puts in the erased person. An order carries the keys of its guests' rows, as further traces, which release 0.3.0 stores and ignores. An import finds a roster's erased guests under the place that it was imported with.

**Cost and limits.** Once any erasure stands, a shelter reads the subject of each linked sighting that it shows. A copy of a guest on a roster that was made by hand is hidden, but is not listed under the erasure, since no index leads to that roster. An order from release 0.3.0 has no keys of rows, so it covers no later copy of a guest.

**Test.** `a_stragglers_straggler_is_hidden_and_listed_unless_it_was_ruled_apart_from_any_of_the_persons_entries` in `crates/replica/src/erasure/kin_tests.rs`. `an_erasure_names_every_copy_of_a_guests_row` and the four tests after it in `crates/lab/tests/desk/erasing_one.rs`.

# A district that a map leaves with two camps keeps its texts at two shelters

Status: open

**How it showed.** In an independent test of maps, one of a district's three camps was moved out. A later sighting's text was still at only two shelters after
six days.

**Cause.** From reading the code: `is_short` in `crates/replica/src/districts/exports.rs` places a shelter by its last receipt. The moved shelter's new receipts
stay in its new district, so the old one goes on counting it. The text leaves only after ten days, as any stranded text does.

**Fix.** None has been tried.

**Test.** `known_bug_a_district_that_a_map_leaves_with_two_camps_exports_its_texts` in `crates/replica/src/districts/new_map_tests.rs` is expected to fail.

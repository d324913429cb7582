# A new version of an imported person made her home her place

Status: fixed

**How it showed.** In an independent test of imports, staff set an imported person to alive, and a later file changed her description. The kiosk then said that she was alive at her flooded home.

**Cause.** An import writes the unchanged place again, which made it later than the status.

**Fix.** A place that an import wrote on a report is never where the person is now.

**Test.** `a_new_version_of_a_person_does_not_make_their_home_their_place` in `crates/lab/tests/desk/pfif.rs`.

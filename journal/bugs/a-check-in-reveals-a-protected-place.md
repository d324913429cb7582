# A volunteer's check-in revealed a protected person's place

Status: fixed

**How it showed.** An independent tester, a model, sent the form for a check-in with the id of a protected sighting in place of a roster's. The search and the kiosk then showed the made-up guest at her place.

**Cause.** No form checked the kind of the record in its address, and any record's `guest/` fields were read as guests. The key of a check-in or an amount also let another form "correct" that roster or supply.

**Fix.** `Device::edit` takes a `Target`, which says what kind of record the edit expects, and refuses any other. A guest on anything but a roster is no entry, since a program or a device that cannot read the record can still write one. A form corrects only a record of its own kind that a form has made.

**Cost and limits.** A write whose page has not read the record reads it first. Guests that programs have written on other kinds of record are no longer listed as people.

**Test.** `a_form_writes_only_to_a_record_of_its_kind_and_only_a_roster_has_guests` in `crates/cli/tests/cli/outlets.rs`.

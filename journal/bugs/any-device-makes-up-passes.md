# Any device can make up a vehicle's passes

Status: fixed

**How it showed.** It was a stated limit of the overview. A modified program could invent or replace any vehicle's trail or any hub's report, and so mislead a ferry plan. One false version number also silenced an author for good.

**Cause.** Reports of encounters were not signed, to save bytes.

**Fix.** A device takes a report from its author on the strength of their link, and from anybody else only with the author's signature (`crates/replica/src/encounters/signed.rs`).
The author signs its whole report, with the times counted back from the latest. A receiver rebuilds that from the new passes and the last one that it had. An author renumbers its report only on seeing its own signature.
Eight signatures are free after a contact that brought news, or one for each 2 KB of it. Otherwise a contact carries at most one, for a report that the peer lacks or is 16 versions behind on.
No two clocks need agree, so a carrier can still make a true report seem older or newer.

**Attempts that failed.** `short_passes_are_metered_and_a_pass_with_nothing_new_is_cheap` allows its last pass under 700 bytes, of which about 570 are not reports. We first signed every report, including an author's own:

| how signatures were rationed | bytes in that pass |
| --- | --- |
| Not at all | 1,021 |
| One free for each kilobyte received, and the rest from the reports' share | 862 |
| The same with no savings, and one paid signature in each message | 734 |
| One report in each quiet contact, in alternate directions | 729 |
| None on an author's own report, and one paid signature in every quiet contact | 726 |

**Cost.** Nothing for each update. In one simulated run of `brook`, reports took 0.09 MB in place of 0.03, of 3.7 MB in contacts. That test's last 20 passes take 624 to 659 bytes, and took 644 to 738.
In a fleet that writes nothing, second-hand reports can be 16 passes or two days behind, and then spread at one a contact.
Each report costs one signature, and one check at each receiver. The CPU time was not measured apart. Reports that an earlier release stored are shown, and not passed on.

**Test.** In `crates/replica/src/encounters/tests.rs`: `a_device_cannot_make_up_a_vehicles_passes`, which was the expected failure, `a_false_version_does_not_silence_a_vehicle` and `the_new_trail_of_a_wiped_vehicle_is_passed_on`.

# Any device can make up a vehicle's passes

Status: fixed

**How it showed.** It was a stated limit of the overview. A modified program could invent or replace any vehicle's trail or any hub's report, and so mislead a ferry plan. One false version number also silenced an author for good.

**Cause.** Reports of encounters were not signed, to save bytes.

**Fix.** A device takes a report from its author on the strength of their link, and from anybody else only with the author's signature (`crates/replica/src/encounters/signed.rs`).
The author signs its whole report, with the times counted back from the latest. A receiver rebuilds that from the new passes and the last one that it had. An author renumbers its report only on seeing its own signature.
One signature is free for each 2 KB that the last contact brought. Beyond those a contact carries only one, which is paid for from the reports' share.
No two clocks need agree, so a carrier can still make a true report seem older or newer.

**Attempts that failed.** `short_passes_are_metered_and_a_pass_with_nothing_new_is_cheap` allows its last pass under 700 bytes, of which about 520 are not reports. We first signed every report, including an author's own:

| how signatures were rationed | bytes in that pass |
| --- | --- |
| Not at all | 1,021 |
| One free for each kilobyte received, and the rest from the reports' share | 862 |
| The same with no savings, and one paid signature in each message | 734 |
| One report in each quiet contact, in alternate directions | 729 |

**Cost.** Nothing for each update. In one simulated run of `brook`, reports took 0.09 MB in place of 0.03, of 3.4 MB in contacts. In a fleet that writes nothing, second-hand news spreads at one report a contact.
Each report costs one signature, and one check at each receiver. The CPU time was not measured apart. Reports that an earlier release stored are shown, and not passed on.

**Test.** In `crates/replica/src/encounters/tests.rs`: `a_device_cannot_make_up_a_vehicles_passes`, which was the expected failure, `a_false_version_does_not_silence_a_vehicle` and `the_new_trail_of_a_wiped_vehicle_is_passed_on`.

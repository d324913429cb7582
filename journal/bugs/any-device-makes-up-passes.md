# Any device can make up a vehicle's passes

Status: open, tried

**How it showed.** It is a stated limit of the overview. A modified program can invent or replace any vehicle's trail or any hub's report, and so mislead a ferry plan.

**Cause.** Reports of encounters are not signed, to save bytes.

**Fix.** We built one and left it out. Each author signed its whole report, with its times counted back from the latest, and a receiver rebuilt the signed trail from the new passes and one that it had.
The test below then passed. But a signature takes 64 bytes, and `short_passes_are_metered_and_a_pass_with_nothing_new_is_cheap` allows its last pass under 700:

| how signatures were rationed | bytes in that pass |
| --- | --- |
| Not at all | 1,021 |
| One free for each kilobyte received, and the rest from the reports' share | 862 |
| The same with no savings, and one paid signature in each message | 734 |
| One report in each quiet contact, in alternate directions | 729 |

In a like scenario, the last form made the final 20 passes no dearer than they are today: 686 to 744 bytes, against 658 to 752. It also leaves the overview of a quiet fleet older. Sending no reports in quiet contacts would
show working trucks as unseen for days, which is worse than this bug. A fix therefore needs a larger budget for such a pass.

**Test.** `known_bug_a_device_cannot_make_up_a_vehicles_passes` in `crates/replica/src/encounters/tests.rs` is expected to fail.

# A shelter that refused writes looked healthy

Status: fixed

**How it showed.** An independent tester, a model, found four ways. A laptop with a full drive refused 298 writes, and a truck took its data and no alarm. Once the drive had room, those refusals counted as 0. A shelter with a full store showed no alarm of its own for eight hours, until a vehicle came. And a contact within ten minutes of the last one carried the healthy report.

**Cause.** A hub looked at itself only at a contact, at most every ten minutes, and never in a handover. The node refuses writes on a full drive itself, and then opens a new replica, whose counts began at zero.

**Fix.** The overview looks at the device when it is asked, and a hub does at every contact and at its first refusal. The node and its replicas share one count of refusals. A report with an alarm is pushed at every contact, handovers included, in a message that release 0.3.0 already takes. It is numbered by the clock, since a full disk may not have saved the versions that peers have. For a day, a read-only device's report outranks that of the hub which took over.
A hub's overdue writes now include those that it had no room to place. [The options](../carrying-alarms.md) has the reasons.

**Cost.** A contact carries up to eight more reports of about 90 bytes while camps have alarms. A receiver of release 0.3.0 ignores the report in a handover.

**Test.** The last four tests in `crates/replica/src/encounters/tests.rs`, and `writes_that_a_full_drive_refused_are_still_counted_once_it_has_room` in `crates/cli/tests/cli/store.rs`.

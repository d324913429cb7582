# A lone device showed a count without its stranded hand-out

Status: fixed

**How it showed.** In 1 of 56 trials of an independent test that damages random pages, a lone phone read 977, as whole, after it had shown 969. It reported one lost write and one stranded write, which was the hand-out of 8.

**Cause.** [A stranded write was not waited for](stranded-write-hides-its-record.md), though no other device had been asked for the lost one, and nobody had written it again.

**Fix.** A record with a salvaged write that is not in the view reads as "catching up", and so does a record that is about it. That ends when the write is back, when it is written again,
when the device [has caught up with a neighbour](repaired-keeper-shows-an-older-version.md), or on `floodline carry-on`.

**Cost.** On a lone device, that record and the list of its kind wait for a person.

**Test.** `a_lone_device_does_not_show_a_record_without_its_stranded_edit` in `crates/replica/src/salvage/tests.rs`.

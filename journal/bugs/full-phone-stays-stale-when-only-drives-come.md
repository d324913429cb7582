# A full phone that only drives reach goes on showing an older version

Status: open, partly fixed

**How it showed.** Harsh worlds in which one USB drive is the only carrier ended with a phone that differed from the shelters, could not read a record that it had edited, or still called a write *saved*. Each phone had under 2 MB. Nothing was lost.

**Cause.** A drive lacked several things that a vehicle does for a small hub. We traced the messages of about twenty worlds.

| what went wrong | fix |
| --- | --- |
| A drive's segments had to fit in the phone's log | A full hub reads them without keeping them, as it does a vehicle's |
| A cache that was ahead of its hub's log was noted as needing copies. The note stayed once the log had caught up, so the cache was never sent updates again | The hub tries updates each time that it reviews the cache, and does so before it lets a segment go |
| A hub with no able keeper shows members only what a peer outside the camp has confirmed. A drive confirms nothing | The receipt of a shelter or a vehicle counts too |
| A writer learnt the position of a write that another hub had placed only while the segment was still in its log | The hub reads that segment again from the next drive |
| A drive took no inquiry to a shelter, and brought no report back | It does both |
| Bundles that were safe elsewhere filled the phone at each visit, and kept out those that needed a third holder | They are taken only as spare copies |
| Only shelters confirmed positions by notice | [A vehicle does too](only-shelters-word-is-never-confirmed.md) |

**What is still so.** A phone whose own records take about 30% of its disk can refuse a refresh for lack of room, and then fall below its own log's floor. It needs copies of all its records at once, and no report that fits on it has them.
We saw that in 2 of 200 worlds with tiny disks and only drives, and inferred the cause from the sizes.
In seed 32100154, a phone with 162 KB of records joins a hub that has 41 KB free and cannot send it updates. It stays stale too, though the hub now reads its own edits.

**Cost.** A drive can leave holes in a full phone's log, as a vehicle can. A drive has a new kind of piece, which an earlier release counts as refused. A shelter compiles its reports when it takes in a drive. The time was not measured.

**Test.** `crates/lab/tests/lab/harsh_worlds.rs`, and the stories `full-phone-stays-stale-when-only-drives-come`, `lone-full-phone-stays-stale-when-only-drives-come` and `cache-ahead-of-its-log-stays-parked`.
`known_bug_a_phone_that_joins_a_tiny_full_hub_catches_up_by_drive` is expected to fail. World 41100020, whose phone's records fitted in no report, now passes. That is probably because phones compress their texts, since nothing was changed in how reports are made.

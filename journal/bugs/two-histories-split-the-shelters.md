# A modified device that signs two histories splits the shelters for good

Status: open, tried

**How it showed.** An independent test with a modified phone among plain processes. The phone signed two updates under one id, and gave them to different shelters. They then showed different values with the same version. As a hub, it gave one place to two writes, and an honest phone's sighting reached only one shelter.

**Cause.** A log takes an id or a place that it has for a repeat, and compares no contents. Version vectors hold only counts, so no contact notices the fork.

**Fix.** None that makes the shelters agree. A shelter now notices two of the three cases, and names the device in its status and its log (`crates/replica/src/forks.rs`):

- Two updates under one id, in different streams. Every half hour it compares each repeat with the update that it had first, and lists the records that differ.
- Two entries for one place, once either history is longer than the other. A shelter checks that each slice goes on from the hash that the hub signed for the place before.

Two histories of one length go unnoticed, since no contact sends either. That needs each stream's hash in every vector. So does a hub that starts a new chain with each slice.

We also built a way to converge: the update with the smaller encoding wins, and the shelter makes its record again from the log. Two shelters then agreed on a short value, but we took it out, because:

- A phone that had a copy kept the losing value under the same version, so it now differed from its own shelter.
- Bodies are found by id. With long values, the shelter that had the loser first no longer showed either text.
- A repair made the index again from the log, and brought the loser back.
- It did nothing for two entries at one place, and any device can be its own hub.

Merging two histories needs ids and places that depend on contents, which changes all that is stored and signed. An unmodified device draws a new random number for every run, so it does not fork even after a rollback.

**Cost.** A shelter reads one more row and checks one more signature for each slice that it takes, and reads each repeat and its original once more. The status gains `forks`.

**Test.** In `crates/replica/src/forks.rs`, `both_shelters_name_a_device_that_signed_two_updates_under_one_id` and `a_shelter_names_a_hub_whose_stream_goes_on_from_another_history` fail without those checks.
`known_bug_shelters_notice_two_histories_of_one_length` there, and `known_bug_shelters_agree_though_a_device_signs_two_updates_under_one_id` in `crates/replica/src/hub/unshown.rs`, are expected to fail.

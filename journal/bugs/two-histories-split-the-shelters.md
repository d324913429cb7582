# A modified device that signs two histories splits the shelters for good

Status: fixed

**How it showed.** An independent test with a modified phone among plain processes. The phone signed two updates under one id, and gave them to different shelters. They then showed different values with the same version. As a hub, it gave one position to two writes, and an honest phone's sighting reached only one shelter.

**Cause.** A log takes an id or a position that it has for a repeat, and compares no contents. Version vectors hold only counts, so no contact noticed the fork.

**Fix.** It is in `crates/replica/src/log/forks`.

- *Noticing.* Two logs that have a stream to the same length compare a salted fingerprint of its last signature. Every log checks that each segment goes on from its last entry, also if the two overlap or the segment begins a new chain.
  The two signatures then go into a notice that any device can check, so every device with a log names the signer in its status.
- *Two writes at one position.* Each shelter, vehicle and hub copies its history of that stream into a new stream of its own, with the bodies that it has. Every log then gains the writes that it lacked. Receipts for the forked stream bring no more marks, and writers hand those writes in again.
- *Two updates under one id.* A shelter that has both writes a stand-in for each, which replaces the values under the shared id. Each stands for an id that is made from its contents, so both sets of values are kept side by side, flagged as written again,
  with no more say than the device that signed them. A value that somebody had corrected meanwhile comes back beside the correction.
- *Amounts, kinds and versions.* A stand-in cannot restate these, since each replica has counted one rival's already, and no record knows whose. Its log does. So a shelter writes a *settling edit*, which only names the shared id,
  and each shelter's log then tells its record which signed rivals it has yet to count (`crates/record/src/residue.rs`). Each amount counts once, and of two kinds the same one wins everywhere. Other devices give up their copy and take a shelter's.

**Limits.** Two histories of one length are compared only in a radio contact, and not through a drive or a thin link. Receipts for the other history [can still bring a false mark](false-place-makes-a-write-lasting.md) until the proof arrives.

**An attempt that failed.** We first had the update with the smaller encoding win, and the shelter make its record again from the log. A phone's copy kept the loser under the same version, bodies were found by the shared id, and a repair brought the loser back.
Stand-ins are ordinary updates, and have none of those faults. Our first stand-ins lost one of two long texts, because a cache of bodies is also keyed by id. They now read bodies by position.

**Cost.** Nothing for each update. A contact carries about 11 bytes for each stream that both have had from others since they last met, up to 32 streams, and each end reads one row for each. Every log now checks one more signature for each segment, as shelters did.
A shelter now compares repeats with their originals 10 seconds after they come, where it waited for up to half an hour. In one simulated run of `brook`, with 6,000 writes, contacts carried about 2 KB more in 3.1 MB. The CPU time was not measured apart.
A settling edit costs nothing until there are rivals. Then a phone that has the record keeps its older copy until a shelter sends it another.

**Test.** `shelters_agree_though_a_device_signs_two_updates_under_one_id` in `crates/replica/src/hub/unshown.rs` and `shelters_notice_two_histories_of_one_length` were the expected failures. The second is in `crates/replica/src/log/forks/tests.rs`,
with tests of long texts, counts, marks, repairs and false accusations. `shelters_agree_though_a_device_signs_two_amounts_under_one_id` there was an expected failure too. Rivals that are themselves stand-ins have no test.

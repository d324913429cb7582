# A retry counts again once its key has been forgotten

Status: fixed

**How it showed.** A write that was sent again with its key, after about 8,000 later keyed writes to the same handheld, was made a
second time. It was found by an independent listing of the promises.

**Cause.** Keys are kept in a ring, with one place for each 8 KB of the device's capacity, so that they cannot fill it.

**Fix.** A key that leaves the ring is kept as a 7-byte fingerprint, and a retry with it is refused with a message that its write was made. A 64 MB phone has room for 131,072 of those.
A key may also begin with the device's count of keyed writes, from `GET /v1/key`. Forgetting such a key raises a floor, and an unknown key below the floor is refused with `key_expired`.
The project's clients use that form. Keys of free text were [mended later](free-text-key-applies-twice.md), and so were [small disks](small-disk-refuses-early-retries.md).

**Options.** Three simpler designs were rejected unbuilt:

- Deleting the fingerprints, and refusing every key older than the ring. Free-text keys would be forgotten 16 times sooner, and a form that was open during 8,192 other writes would be refused at its first sending.
- Taking the floor to be the count less the ring's length. A key that was made for an earlier disk can be ahead of the count, and would pass for new once forgotten. The floor is therefore the highest forgotten count, and the prefix moves past every count that the disk has seen.
- Sending the prefix with every reply. An old prefix is safe, and good until a key as new as it is forgotten, so a client needs to ask only after `key_expired`.

**Cost.** Up to 1.2% of a handheld's capacity for the fingerprints, and 1 to 3 more bytes for each one that has a count below 2 million.

**Test.** `an_ordered_key_never_passes_for_a_new_one_however_many_came_after_it` in `crates/replica/src/client/retries.rs`, and `a_retry_counts_once_after_its_key_has_left_the_ring` in `crates/lab/tests/lab/requests.rs`.

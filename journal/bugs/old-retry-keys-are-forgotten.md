# A retry counts again once its key has been forgotten

Status: open, tried

**How it showed.** A write that was sent again with its key, after about 8,000 later keyed writes to the same handheld, was made a
second time. It was found by an independent listing of the promises.

**Cause.** Keys are kept in a ring, with one place for each 8 KB of the device's capacity, so that they cannot fill it.

**Fix.** A key that leaves the ring is now kept as a 7-byte fingerprint, and a retry with it is refused with a message that its
write was made. A 64 MB phone has room for 131,072 of those. Beyond that the bug remains, and no fix is possible while a key may
be any text: a finite disk must either forget some keys or refuse new ones.

**Cost.** Up to 1.2% of a handheld's capacity.

**Test.** `a_retry_counts_once_after_its_key_has_left_the_ring` in `crates/lab/tests/lab/requests.rs`. What remains is shown by
`known_bug_a_key_is_known_however_many_came_after_it` in `crates/replica/src/client/retries.rs`, and by
`known_bug_a_retry_gets_the_first_answer_however_many_writes_came_between` beside the first.

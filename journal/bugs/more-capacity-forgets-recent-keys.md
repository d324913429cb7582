# More capacity forgets recent retry keys

Status: fixed

**How it showed.** After `capacity` went from 16 to 64 MB, a retry was refused after only 57 later keys, where 4,096 are promised. Nothing was written twice. An independent tester, a model, found it on real processes.

**Cause.** A key's slot was its count modulo a length that followed the capacity. So was the page that took its answer when it left the ring. A new length moved both onto recent keys.

**Fix.** The ring stores its next slot and the length of its last lap, and takes on a new length only where it wraps around. Pages are numbered as they fill, and the oldest is dropped. A store of format 15 has neither, so its ring's length is read from the slots that are in use, and its pages are ordered by their first writes.

**Cost.** Store format 16. The count's row is about 7 bytes longer, and one more page of 32 answers is kept. A ring that has shrunk keeps the keys beyond its new end, as it did before.

**Test.** `a_retry_gets_its_first_answer_however_the_capacity_has_changed` and `the_ring_and_the_pages_of_format_15_go_on_in_their_order` in `crates/replica/src/client/retries.rs`.

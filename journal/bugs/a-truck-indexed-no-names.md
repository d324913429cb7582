# A truck indexed no names

Status: fixed

**How it showed.** A truck never listed the answer to a search that it had sent out, its own departed guest, or a link that it had written. It was found by an independent test of the clients.

**Cause.** A vehicle indexed no names, and links only on records that it had made.

**Fix.** It indexes the names of every record that it keeps, and every link that it writes.

**Test.** `a_truck_finds_what_it_sent_for_its_departed_guest_and_its_own_link` in `crates/replica/src/index/coverage_tests.rs`.

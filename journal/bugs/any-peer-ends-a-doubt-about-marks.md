# A peer that never had a lost mark ended the doubt about it

Status: fixed

**How it showed.** It was found while [the same fault was fixed for thin links](thin-link-opens-a-doubtful-kiosk.md). After a repair or a damaged drive, any phone, vehicle or shelter reopened the kiosk, which then gave a protected person's place. A laptop that had been told of its lost disk did the same once a truck had called.

**Cause.** Catching up with one peer was taken for evidence, and the device did not know which marks it had lost.

**Fix.** `crates/replica/src/doubts` alone decides when a doubt ends. A ledger, kept in two tables outside the log, names each writer's last update that bears on a mark, and the doubt lasts until the log has those again.
A device that has lost both copies, or lacks part of a drive, must catch up with every other surviving device. One that learns of a lost disk must regain every position that it had. Staff can always overrule a doubt.

**Attempts.** At first a repaired vehicle stored a ledger too, which it never uses. The simulator picks damage by a row's number, so `small-camp-drowns-and-its-truck-is-damaged` then lost other rows, and a write stayed on its truck.
That looks like [a bug that is still open](writes-behind-a-lost-update-stay-put.md), and was not traced further.
An empty ledger on full phones broke `wiped-laptops-writes-stay-saved`, so a phone starts one only with its first mark.

**Cost and limits.** In a large fleet a device never meets every other, so after such a loss staff have to decide. The ledger takes two rows, which grow with the number of writers of marks. Speed was not measured.
A disk that was put back to an older copy [is trusted until a peer says otherwise](older-disk-vouches-for-its-marks.md).

**Test.** `crates/replica/src/doubts/tests.rs`, and `no_peer_vouches_for_the_rest_of_a_drive_that_it_never_had` in `crates/replica/src/thin/fault_tests.rs`.

# A phone with no room for all its own records said "catching up" for good

Status: fixed

**How it showed.** In hostile world 2003233, a repaired phone of 758 KB still refused two of its own records two days later. It had no room for their text. A session should wait a day at most for that.

**Cause.** All records shared one deadline, and taking back any record set it a day ahead. A full phone lists its records a few at each pass. It also tries again, without end, to take back a record that turns out not to fit.

**Fix.** Each record has a deadline of its own as well. Another try at a postponed record no longer puts off the common one.

**Cost.** A few bytes in the row of each incomplete record. An older row has only the common deadline.

**Test.** `a_repaired_phone_with_no_room_for_its_own_records_stops_catching_up` in `crates/lab/tests/lab/promises.rs`, and the tests in `crates/replica/src/member/recovery.rs`.

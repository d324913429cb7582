# A device called a record unavailable just after it had read it

Status: fixed

**How it showed.** An independent record of clients in two districts, under load and faults, had such answers in 2 of 5 runs. In the one that we traced, a 700 KB phone had read the record four and a half hours and under 32 records earlier, and its hub did not answer in time.

**Cause.** The phone's own desk was reading in the background. A phone that keeps its camp's log hears of every change, and the inbox read each linked sighting and each moved record, in case it concerned a notice. Each read took a lease, so the record that a person had read was soon not among the last 32. Those reads also put the records in the phone's past, so its later writes depended on them.
A build that logged the end of every lease showed this in 2 of 4 runs: the phone had leases of records that its client had never asked for, and had shown that client only 9 and 11 others.

**A wrong guess.** We had inferred that a full phone's sixty-fourth of its disk was too little, and gave the last 32 leases a sixteenth. That did not end it, though it stays.

**Fix.** On a phone, the inbox reads a changed record only if the change is a message, a link or a mark of reading. It still looks at the entries that were written at its own desk.

**Cost.** A small full phone has up to 4.7% less of its disk for other devices' copies, from the first attempt. A phone can take up to 20 seconds longer to notice that somebody in one of its cases has moved.

**Test.** `a_phone_reads_no_record_for_a_sighting_or_a_move_that_it_only_carries` in `crates/desk/src/cases/inbox.rs`, and `a_small_full_phone_keeps_the_last_records_that_it_read` in `crates/replica/src/client/past_tests.rs`.

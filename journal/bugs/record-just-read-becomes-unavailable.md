# A device called a record unavailable just after it had read it

Status: open, tried

**How it showed.** An independent record of clients in two districts, under load and faults, had such answers in 2 of 5 runs. In the one that we traced, a 700 KB phone had read the record four and a half hours and under 32 records earlier, and its hub did not answer in time.

**Cause.** The lease had ended. A full phone cut its leases to a sixty-fourth of its disk, which there is 11 KB, even when it was full of other devices' copies. The record of that run does not show the phone's room, so this cause is inferred: both of its hubs were shelters, which end no such lease.

**Fix.** The last 32 leases keep the usual sixteenth of the disk, until one of the phone's own writes or a refresh needs that room. That was not enough: in 1 of 2 later runs, the same 700 KB phone gave such an answer again. That run was not traced, so the inferred cause is wrong, or is not the only one. Next to look at are `return_all_leases`, and a handheld hub that ends a lease which unshown news has changed.

**Cost.** A small full phone has up to 4.7% less of its disk for other devices' copies.

**Test.** `a_small_full_phone_keeps_the_last_records_that_it_read`, in `crates/replica/src/client/past_tests.rs`, covers the attempt. The repository has no test of what remains.

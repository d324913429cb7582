# A phone ended the leases of last copies

Status: fixed

**How it showed.** It was found by reading the code.

**Cause.** A full phone cut its leases to 256, and one with no room for a vehicle's refresh ended them all, though its hub lacked what they had. A handheld hub with no copy of a leased record also ended that lease as the phone carried on, before it was compared.

**Fix.** The phone notes on its disk that its cache is ahead of its hub or a vehicle, and ends no lease to make room until a log has all that it has shown. When it carries on, it keeps a lease with a lost edit until its hub has fetched a copy to compare.

A phone that is taken back by a vehicle still compares only the 256 latest leases, and as many more as fit in 512 KB. It also ends the lease of a record with over 1,024 editors.

**Cost.** Such a phone, if it is full, has up to 4.7% less of its disk for new writes, and may refuse a vehicle's refresh.

**Test.** `a_phone_whose_hub_lacks_its_past_ends_no_lease_to_make_room`, in `crates/replica/src/client/past_tests.rs`. The case of the handheld hub has no test.

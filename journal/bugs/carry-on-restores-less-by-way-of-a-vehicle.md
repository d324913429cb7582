# Carrying on restored less by way of a vehicle

Status: fixed

**How it showed.** We found it by reading. A phone whose copies came from a vehicle did not compare its older leases with them, and disputed a count that it would have restored beside a laptop.

**Cause.** Only a hub said which updates its log had, and which of them the cache had missed. Even a hub said nothing if its log was too short for the second. And a lease was not taken for a last copy if only its create was lost.

**Fix.** Hubs and vehicles send the same `Missed`, and the phone takes it in one function. It keeps each lapsed lease that has a lost edit or create, and goes back only once it has a copy to compare.

**Cost.** Up to 1 MB more in that one pass, and a second pass if some last copies were beyond the first 512 KB.

**Test.** `a_phone_that_carries_on_by_way_of_a_vehicle_restores_a_sum_and_its_oldest_lease`, in `crates/replica/src/member/rescue/mod.rs`.

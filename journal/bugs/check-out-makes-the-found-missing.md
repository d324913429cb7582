# A check-out put a found woman on the missing list

Status: fixed

**How it showed.** She had gone to hospital, had been seen back at her shelter, and then left. It was found by an independent test of casework at the desk.

**Cause.** Her check-out was ordered after the last sighting, and her check-in before the first, which made a circle.

**Fix.** [The order of the news](report-outranks-a-death.md) applies check-outs after it has ordered the sightings.

**Test.** `a_check_out_after_a_trip_to_hospital_makes_nobody_missing` in `crates/lab/tests/desk/latest.rs`.

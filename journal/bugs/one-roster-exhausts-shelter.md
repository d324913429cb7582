# One roster made a shelter run out of memory

Status: fixed

**How it showed.** A roster with 500 namesakes and 20,000 other fields made one search take over a gigabyte. It was found by an
independent test of security.

**Cause.** Each hit had a copy of all the roster's fields but its guests, and the results had no bound in bytes.

**Fix.** A hit on a roster with over 256 such fields has only the headline fields and those that name its guest. Results stop at 4
MB, and say so.

**Test.** `a_swollen_roster_is_not_copied_into_every_hit` in `crates/lab/tests/lab/requests.rs`.

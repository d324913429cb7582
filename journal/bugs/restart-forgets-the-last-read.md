# A restart forgets which records were read last

Status: fixed

**How it showed.** An independent test of order on real processes read a record again on a phone with 8,192 leases, restarted it, and read ten others. The first was gone.

**Cause.** A renewal was saved only when the hour had changed.

**Fix.** It is also saved unless it is among the last 32 that were.

**Cost.** A read of an older lease writes a small row. The time was not measured.

**Test.** `a_restart_keeps_the_order_in_which_records_were_last_read` in `crates/replica/src/client/past_tests.rs`.

# An interrupted import leaves departed and dead guests checked in

Status: fixed

**How it showed.** An independent test of the desk and its imports killed a laptop during an import. The kiosk called a dead guest alive, and importing again made disputes of up to 1,000 check-outs.

**Cause.** A guest who has left takes two writes, and the first did not show that a second was due. On the repeat, the row's own `updated` passed for proof that the guest had been there later.

**Fix.** The check-in carries the mark `imported/left`. While that mark and the guest come from one write, the kiosk says to ask at the desk, and importing again checks the guest out. The cost is one more field in such a check-in.

**Test.** `an_import_that_stops_before_a_check_out_is_finished_and_shows_nobody_as_alive_meanwhile` in `crates/lab/tests/desk/registers.rs`.

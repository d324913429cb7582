# An older sheet checked a guest out

Status: fixed

**How it showed.** A list of five days ago undid yesterday's. It was found by an independent test of the clients.

**Cause.** A sheet's check-out replaced any sheet's check-in.

**Fix.** A row that is dated before another list of that guest changes nothing. An undated row whose departure is before such a
list, or before the arrival, is a dispute.

**Test.** `an_older_list_checks_nobody_out` in `crates/lab/tests/desk/stays.rs`.

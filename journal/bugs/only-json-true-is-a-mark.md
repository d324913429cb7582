# Only JSON true counted as "do not disclose"

Status: fixed

**How it showed.** `--set withheld=true`, or a concurrent long value, left her place on the kiosk. It was found by an
independent test of security.

**Cause.** The desk compared the values that had arrived with `true`, and a field with a pending value has none.

**Fix.** The device says which marks are in force, from the record's summary. Anything but an explicit false is one.

**Test.** `anything_but_an_explicit_false_is_a_mark` in `crates/lab/tests/desk/protecting.rs`.

# A phone's export was empty, and exited with 0

Status: fixed

**How it showed.** With its laptop paused, a phone exported none of 30 guests. It was found by an independent test of
the desk.

**Cause.** The coverage of a list was ignored.

**Fix.** An export or an import fails if the hub does not answer. An export of only recent records says so, and exits
with 1.

**Cost.** A phone gives no export while its hub is not answering.

**Test.** `a_phone_whose_laptop_stops_answering_gives_no_short_export` in `crates/lab/tests/desk/sheets.rs`.

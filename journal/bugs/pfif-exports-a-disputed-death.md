# A disputed death was exported as a death

Status: fixed

**How it showed.** Accounts of dead and alive went out as `believed_dead`. It was found by an independent test of the
desk.

**Cause.** The first value was taken as the status.

**Fix.** It goes out as `information_sought`, and the text gives both accounts.

**Test.** `an_export_gives_no_disputed_death_no_flooded_place_and_takes_back_a_mistake` in
`crates/lab/tests/desk/pfif.rs`.

# A very long name broke its page

Status: fixed

**How it showed.** A record with a name of over 1,024 bytes had no page. It was found by an independent test of the
desk.

**Cause.** The page searched for the whole name, which the device refuses.

**Fix.** The desk searches for the first 256 characters.

**Test.** `a_very_long_name_still_has_a_page` in `crates/lab/tests/desk/telling.rs`.

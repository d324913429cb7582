# One vanished browser blocked every import

Status: fixed

**How it showed.** A browser left in the middle of an upload, and all later imports were refused. It was found by an
independent test of the desk.

**Cause.** Only one import runs at a time, and it waited for its file for ever.

**Fix.** An upload is broken off once it is a minute behind a pace of 1 KB a second.

**Test.** `an_upload_that_stalls_or_never_ends_is_broken_off` in `crates/desk/src/exchange/upload.rs`.

# A new enrolment ran on another fleet's store

Status: fixed

**How it showed.** Independent tests copied a new folder over one from a drill. The device acknowledged writes that no peer would accept.

**Cause.** A store did not say whose it was.

**Fix.** A store records its fleet and device, keeps that through a repair, and refuses any other. One of format 7 is judged by the signatures on its own writes and notices.

**Test.** `a_store_of_another_fleet_or_device_is_refused` in `crates/cli/tests/cli/store.rs`.

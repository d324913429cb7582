# On a full drive, protected people were shown while the log was only in memory

Status: fixed

**How it showed.** A model that reviewed the promises found it stated as a limit. A restart lost every event since the drive had filled.

**Cause.** The store takes no write on a full drive, and staff must still be able to search.

**Fix.** `LogReserve` is a file that is written while there is room, and overwritten in place when there is none. A view of a protected person, or a token's use of the API, is refused unless its event is synced there. The events join the log at the next start.

**Cost and limits.** Each folder has 128 KiB more. A copy-on-write file system may refuse the overwrite, and protected people are then not shown until there is room. Once half of the reserve is used, other events wait only in memory.

**Test.** `on_a_full_drive_a_protected_person_is_shown_only_if_the_event_will_outlast_a_kill` in `crates/cli/tests/cli/access_log.rs`, and the test in `crates/node/src/log_reserve.rs`.

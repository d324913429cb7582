# The service user's session was not kept

Status: fixed

**How it showed.** Following the guide, the command line ran as a user with no home. After a restore it showed an older version of a record, with no warning. An independent test of the operator's commands found it.

**Cause.** `Connection::keep` failed in silence, and a session file that could not be read counted as none.

**Fix.** A user with no home keeps sessions in a private folder in `/var/tmp`. If that fails too, the command warns. A file that cannot be read is an error.

**Test.** `a_user_with_no_home_keeps_a_session` in `crates/cli/tests/cli/keys.rs`.

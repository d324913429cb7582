# A check-out by name failed when it was sent again with its key

Status: fixed

**How it showed.** The second run said that nobody of that name was on the roster. It was found by an independent test of the
clients.

**Cause.** The name was looked up before the key.

**Fix.** An edit with only a key gets the first answer back, and the command asks that when it finds nobody.
A test of that fix found that the key of any other write to the roster was taken for it, so the key now includes the guest.

**Test.** `a_check_out_by_name_can_be_sent_again` in `crates/cli/tests/cli/edits.rs`.

# A search did not say that it had stopped short

Status: fixed

**How it showed.** It listed 20 of 63 namesakes, and said that it covered every record. It was found by an independent test of the
API and the command line.

**Cause.** The reply had no way to say that there were more.

**Fix.** A search looks one match beyond its limit, and its reply has `more`. The command line prints it.

**Test.** `a_search_and_a_list_say_what_they_leave_out` in `crates/cli/tests/cli/edits.rs`.

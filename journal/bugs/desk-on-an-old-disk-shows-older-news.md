# A desk on an old disk showed older news to a browser that had been closed, and to waiting families

Status: fixed

**How it showed.** After a restore and the restart that goes with it, a reunited person was shown as missing with no notice. In an
open browser, the waiting page said "No match here yet" of a match that it had shown. It was found by an independent test of the
clients.

**Cause.** The cookie with the session ended with the browser. The waiting page could be made without any request that carries the
session.

**Fix.** That cookie lasts a year, and the page always checks the session.

**Test.** `what_a_browser_has_shown_outlasts_its_closing_and_holds_for_waiting_families` in `crates/lab/tests/desk/writing.rs`.

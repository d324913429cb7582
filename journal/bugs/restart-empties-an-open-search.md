# A restart silently ended an open search

Status: fixed

**How it showed.** The results gave way to the welcome text, with the name still in the box, and no later news was shown. It was
found by an independent test of the clients.

**Cause.** The address holds only a token, and what that stands for is kept in memory.

**Fix.** The page says that the search has been forgotten, and the script then sends it again.

**Test.** `an_open_search_goes_on_after_a_restart` in `crates/lab/tests/desk/writing.rs`.

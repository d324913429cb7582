# The missing list did not say that a linked entry was absent

Status: fixed

**How it showed.** An independent tester, a model, saw a truck list a man as missing, whose linked death was not on the truck. Only his own page and the search said that an entry was absent.

**Cause.** The list did not ask `Graph::absent`.

**Fix.** Such a row says that a linked entry is not on the device, and may have later news.

**Cost.** None.

**Test.** `the_missing_list_says_when_a_linked_entry_is_not_on_the_device` in `crates/lab/tests/desk/deaths.rs`.

# A phone beside its laptop could not list 300 rosters

Status: fixed

**How it showed.** On a radio of 2 Mbps the page never listed them, and an import made a second roster for one place.
It was found by an independent test at the valley's full size.

**Cause.** A page of 250 rosters took longer to cross than a member waits for an answer. The import then took the
phone's own records for all that there were.

**Fix.** A page for a member ends at about 128 KB. An import stops if the hub does not answer.

**Cost.** A long list takes a phone more requests.

**Test.** `a_phone_lists_hundreds_of_rosters_in_pages_that_its_radio_carries_in_time` in `crates/lab/tests/lab/requests.rs`.

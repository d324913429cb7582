# A phone listed a link, and later said that there was none

Status: fixed

**How it showed.** An independent test of the core asked a phone for a report's links, and walked it to a shelter that lacked the linked sighting. The same request then gave none, and claimed to be complete.

**Cause.** A list of links was not added to the phone's past, so the second shelter could take its cache back.

**Fix.** A hub names the updates that made the links, and the phone adds those to its past.

**Cost.** The hub reads each linked record. The time was not measured.

**Test.** `a_link_that_a_phone_has_listed_is_in_its_past`, in `crates/replica/src/client/past_tests.rs`.

# A lone phone could not read hits that it had just shown

Status: fixed

**How it showed.** An independent test of the core found 4 of 10 hits unavailable out of range, when each was about a roster of 240 guests.

**Cause.** The hub stopped adding subjects to a search's answer at 64 KB, and still sent the hits.

**Fix.** Every hit comes with its subjects. Like a list, the page ends once those pass 128 KB, and says that there is more.

**Cost.** Such a page has fewer hits than were asked for.

**Test.** `a_lone_phone_reads_every_hit_of_a_search_with_its_subject`, in `crates/replica/src/client/past_tests.rs`.

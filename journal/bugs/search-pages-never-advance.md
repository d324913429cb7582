# With no laptop, a search's pages never got past the first

Status: fixed

**How it showed.** A phone searched for 30 namesakes, 10 at a time, and followed `next`. After 40 pages it had seen the same 10,
and each page said that there were more. It was found by an independent check of the promises on real processes.

**Cause.** Unless its hub has every record, a phone adds its own matches to each page, and `skip` did not apply to those. The
first page's hits became loans, and so filled every later page.

**Fix.** `next` counts the hub's matches and the phone's own separately, and on later pages the hub's come first.

**Cost.** `next` is no longer a count of hits, and the last pages may repeat earlier hits.

**Test.** `the_pages_of_a_search_reach_every_namesake_with_no_laptop_and_with_no_hub` in `crates/lab/tests/lab/requests.rs`.

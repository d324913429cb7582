# A narrowed search denied a sighting

Status: fixed

**How it showed.** Behind 700 namesakes, a search narrowed to the one boy who fitted said that there was no news of him.
It was found by an independent test at the valley's full size.

**Cause.** The page cut its hits before it filtered them. So did a report's page, at 40 hits.

**Fix.** Both use `Device::search_all`. A search that is cut short says that there are more, and never that there is no
news.

**Test.** `one_person_is_found_behind_more_namesakes_than_a_search_can_return` in `crates/lab/tests/desk/telling.rs`.

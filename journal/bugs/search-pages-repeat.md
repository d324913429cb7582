# The pages of a search gave each match twice in a camp with no laptop

Status: fixed

**How it showed.** Following `next` through a search for 30 namesakes gave 60 hits. It was found by an independent test of the API.

**Cause.** A phone whose hub lacks some records adds the matches in its own cache. By the last page, that cache had copies of the hits of all the earlier pages.

**Fix.** The phone remembers which hits led up to each recent value of `next`, and leaves them out of that page. If two clients come to the same `next` by
different hits, it leaves out only those that both have had, so no match is missed.

**Cost.** Up to 65,536 fingerprints in memory, for the last 256 pages. If the phone restarts between two pages, the later ones can still repeat hits. The API has always allowed that, and the desk lists each once. `a_restart_between_two_pages_of_a_search_loses_no_match` shows that none is lost.

**Test.** `the_pages_of_a_search_give_each_match_once_in_a_camp_with_no_laptop` in `crates/lab/tests/lab/requests.rs`.

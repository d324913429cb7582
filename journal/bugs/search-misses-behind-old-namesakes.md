# A search missed a person behind namesakes who had checked out

Status: fixed

**How it showed.** The only current Maria Garcia was not found behind 900 who had left, and the scope was `all_arrived`. It was
found by an independent test of the API and the command line.

**Cause.** The name index keeps old names, and the search gave up in silence after a fixed number of candidates.

**Fix.** It goes on for 65,536 candidates, judges each only once, and sets `more` if it gives up.

**Cost.** A search for a name with many stale entries reads all of them. The time was not measured.

**Test.** `a_search_gets_past_namesakes_who_have_left_and_says_when_it_stops_short` in `crates/lab/tests/lab/requests.rs`.

# A search that was sent out never came back

Status: fixed

**How it showed.** Ten families asked after guests of one long roster, and an eleventh search got no answer. It was found by an
independent test of the API and the command line.

**Cause.** The shelter counted the roster once for each hit, and took its report to be full.

**Fix.** Each record counts once, a record that does not fit is passed over, and the report names the searches whose best match
was left out, which go out again.
The new test also showed rosters of unlike names pushing the exact match off a small phone, so those now fill only 128 KB of a report.

**Test.** `a_search_that_is_sent_out_is_not_crowded_out_by_one_roster` in `crates/lab/tests/lab/requests.rs`.

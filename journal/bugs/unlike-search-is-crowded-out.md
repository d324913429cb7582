# A sent-out search for a less alike name never came back

Status: fixed

**How it showed.** The best match for "Yusuf Ali Haddad Omar" was left out of a report that also had a long roster, and was not
asked for again. The fix to crowded reports had caused this. It was found by an independent test of the fixes to edits and
searches.

**Cause.** The share for unlike names was compared with the size of the whole report.

**Fix.** That share is counted apart, and a name's best match always counts as a likely one.

**Test.** `a_search_for_a_name_that_is_less_alike_comes_back_beside_a_long_roster` in `crates/lab/tests/lab/requests.rs`.

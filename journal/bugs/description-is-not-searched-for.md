# A search from a report ignored its description

Status: fixed

**How it showed.** An independent test of the families' pages found it. A girl who was logged in the report's own words was not among the 20 listed.

**Cause.** The search started only from the report's `looks`.

**Fix.** It adds the start of the description, up to 120 characters in all.

**Test.** `a_search_from_a_report_looks_for_the_words_of_its_description` in `crates/lab/tests/desk/second_looks.rs`.

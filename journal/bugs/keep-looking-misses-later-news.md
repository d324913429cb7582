# A search with no report missed later news of its confirmed match

Status: fixed

**How it showed.** In an independent test of the desk, a death was logged from a confirmed match's page, under another name. The family's card went on saying "Confirmed, Alive".

**Cause.** Links were followed only from a search's report.

**Fix.** A search with no report follows them from its confirmed matches.

**Test.** `a_search_with_no_report_follows_the_links_of_its_confirmed_match` in `crates/lab/tests/desk/telling.rs`.

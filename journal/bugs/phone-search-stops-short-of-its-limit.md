# On a phone, `search --limit` stopped short of its limit

Status: fixed

**How it showed.** An independent test of searches logged 60 sightings of one name, each about a report of some 5 KB. On a phone, `floodline search --limit 100` listed about 26 and advised raising the limit, which did not help.

**Cause.** It was a regression. A phone's page of hits had been made to end once their subjects pass 128 KB, and the command asked for only one page.

**Fix.** The command follows `next` until it has reached its limit, as `list` does. That costs a request for each further page; the time was not measured.

**Test.** `a_phones_search_reaches_its_limit_though_the_hits_subjects_are_large`, in `crates/cli/tests/cli/searching.rs`.

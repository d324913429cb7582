# A family was not told that its confirmed match had been erased

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. A confirmed match was unlinked and erased in another camp. The card went back to "Still looking" with no alert, and a search that staff had stopped because of that match never resumed.

**Cause.** The match was deleted from the row before the rule that announces differences could see it.

**Fix.** A match of the case that is erased leaves a notice with no name until staff note it, and no longer counts as confirmed, so a stopped search goes on.

**Test.** `a_family_whose_confirmed_match_is_erased_is_told_so_with_no_name_and_its_stopped_search_goes_on` in `crates/lab/tests/desk/erased_matches.rs`.

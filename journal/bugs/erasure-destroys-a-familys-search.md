# Erasing one match destroyed a family's search

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. A search with no report had confirmed a living man and a body. Another camp found that the body was somebody else's, and erased it. The search and the family's contact were deleted.

**Cause.** A search counted as the erased person's if any of its confirmed matches was erased.

**Fix.** It now counts as theirs only if every confirmed or linked match is erased. Deleting its row takes a `Destroyed`, which only a final erasure of all those entries gives. A second tester found that the first form of this fix left out a match that an earlier order had hidden, so one final erasure still deleted a search after the other was undone. The proof now covers hidden matches too.

**Test.** `a_search_with_no_report_outlives_the_final_erasure_of_one_of_its_matches` in `crates/lab/tests/desk/erased_matches.rs`.

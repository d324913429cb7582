# A change to the whole person was not announced

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. Another camp undid a child's reunion, and nothing was announced. Nor was a death that became the latest news again, after a report was set to "alive" and back. The tester also read that a corrected age or sex was not announced.

**Cause.** A card remembered only what it had said of each entry, and a report that says "missing" is no news.

**Fix.** The row also keeps a fingerprint of the person's latest news. When that differs, the entries with the latest news call for attention, unless an entry's joining or leaving explains the difference. An entry's own fingerprint now has its age and sex, at the end, so that an older row raises no alert.

**Cost.** Each reunited report of a shelter's own camp gets one small row.

**Test.** `a_reunion_that_another_camp_undoes_is_announced` and the two tests after it, in `crates/lab/tests/desk/withdrawn_news.rs`.

# A phone's kiosk forgot a mark, or gave up on one

Status: fixed

**How it showed.** It gave her place after two days of news, and when its laptop was slow to answer. It was found by an
independent test at the valley's full size.

**Cause.** The marked record was trimmed, and the search for marks ignored its own coverage.

**Fix.** The index of marks is never trimmed, and a listed entry whose record is gone counts as marked. With no answer
from its hub, a phone shows nobody.

**Cost.** Up to 1 MB of a phone's disk and memory. A phone that had to skip old news shows nobody unless staff overrule
it.

**Test.** `a_member_whose_hub_does_not_answer_says_that_it_may_lack_marks` in `crates/lab/tests/lab/requests.rs`;
`a_mark_outlasts_its_record_and_a_restart` in `crates/replica/src/index/links.rs`;
`a_phone_whose_laptop_does_not_answer_gives_no_places` in `crates/lab/tests/desk/protecting.rs`.
The last of these guards against a regression only: it passed before the fix too.

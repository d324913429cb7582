# Two shelters with one address both get a draft

Status: fixed

**How it showed.** It was a documented limit. If the first shelter's answer was lost, the phone sent the draft to the second as well.

**Cause.** A browser knows a shelter only by its address.

**Fix.** The page asks which camp is there, and stores that with the draft before it sends. Another camp refuses the draft until the visitor chooses to send it there. It costs one small request, and a question that is needless if the first request never arrived.

**Test.** `a_draft_that_one_shelter_may_have_goes_to_another_at_the_same_address_only_if_the_visitor_says_so` in `crates/lab/tests/desk/visitors_drafts.rs`.

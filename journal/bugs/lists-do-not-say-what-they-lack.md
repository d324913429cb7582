# The staff's lists did not say that news was held back, or that links were lacking

Status: fixed

**How it showed.** An independent tester found it by reading the code. The list of the missing said that it covered everything that had reached the camp.

**Cause.** Lists kept only the scope of a reply's coverage, and pages ignored that a graph of links had been cut short.

**Fix.** Lists give the notice of held-back news. The search, a person's page and the list of the missing say when links could not be followed.

**Test.** `a_list_says_what_it_lacks` in `crates/desk/src/pages/list.rs`.

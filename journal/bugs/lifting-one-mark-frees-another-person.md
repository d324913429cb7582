# Lifting a namesake's mark lifted the protected person's

Status: fixed

**How it showed.** In an independent test of the desk, a namesake was linked to a marked woman by mistake, and *Not them* was pressed. The namesake's page still offered to lift "do not disclose", which put the other woman's place on the kiosk.

**Cause.** Lifting used the widest view of who an entry may be, which is meant for withholding.

**Fix.** It lifts only the marks of the page's own person, expired entries included. The page names any other entry whose mark covers this one.

**Test.** `lifting_a_mark_on_one_persons_page_leaves_that_of_somebody_else` in `crates/lab/tests/desk/protecting.rs`.

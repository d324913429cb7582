# The desk said "Checked out" of a guest who stayed listed

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. A colleague had changed the guest's bed after the page was opened.

**Cause.** A check-out replaces only the values that its page showed, so the later value stayed beside it.

**Fix.** A check-out from a page that lacks one of the guest's present values is refused, and says why.

**Test.** `a_check_out_from_a_page_that_is_out_of_date_is_refused` in `crates/lab/tests/desk/erased_matches.rs`.

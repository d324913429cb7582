# Settling a dispute could erase a text that was still on its way

Status: fixed

**How it showed.** An independent test of the operator's tools gave it as an untried lead. Reading the form confirmed it.

**Cause.** Once the writer of a missing text was declared lost, *Keep this one* named that text among the values to replace. Other shelters may hold it, and `lost --restore` makes just such disputes.

**Fix.** The button replaces only values that the page has shown. With one value here, there is nothing to settle, and the page says why.

**Cost and limits.** A text that is really gone stays listed as missing. An API client can still replace it by naming it in `seen`.

**Test.** `a_value_beside_a_missing_one_is_shown_and_keeping_it_never_replaces_the_unread_one` in `crates/desk/src/pages/dispute.rs`. It replaces a test that required the form to name the missing value.

# The totals added up different items

Status: fixed

**How it showed.** Blood of group O- counted as O+, canes as cans, and 汤 as 糖. It was found by an independent test of the desk.

**Cause.** The totals used the loose key that is meant for asking about duplicates.

**Fix.** Only case, spacing and the "s" of a plural may differ.

**Cost.** Irregular plurals now have separate totals.

**Test.** `different_items_never_share_a_total` in `crates/desk/src/stock.rs`.

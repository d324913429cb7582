# An erasure destroyed a report that had been ruled to be somebody else's

Status: fixed

**How it showed.** An independent tester, a model, opened the form for an erasure, pressed *Not them* on one of its entries as the form advises, and then sent the form. The other family's report was destroyed. The same happened when one camp ruled two entries apart while another erased both, and the first camp confirmed.

**Cause.** An order trusted its list of entries, and a confirmation checked only that the entries had arrived.

**Fix.** The replica sorts an order's entries into people, by [the desk's own rule](../one-rule-for-people.md), when the order is made and when it is confirmed. It refuses if two of them are kept apart. Every interface goes through that check, and the log shows the reason in place of the button.

**Cost and limits.** Two people who were once linked, or who have been ruled apart, now take two orders. A verdict that has not reached the confirming shelter cannot stop it, and release 0.3.0 does not check.

**Test.** `an_order_is_refused_if_a_verdict_keeps_two_of_its_entries_apart_by_any_route` and `a_verdict_that_crosses_an_order_keeps_it_from_being_confirmed_even_with_the_fleets_key` in `crates/replica/src/erasure/kin_tests.rs`, and `a_form_that_was_opened_before_a_not_them_erases_nobody` in `crates/lab/tests/desk/erasing_one.rs`.

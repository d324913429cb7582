# The log of erasures called a guest's copy hidden while the kiosk showed it

Status: fixed

**How it showed.** An independent tester, a model, had release 0.3.0 order the erasure of a guest whom two shelters had imported. After an upgrade, the log listed the other copy as a hidden straggler, and the kiosk showed it.

**Cause.** The screen finds copies by the keys in an order, and an order of 0.3.0 has none. The log also used the keys on the guest's roster.

**Fix.** A guest whose order has no copy keys has no copies. Hiding the copy instead would have lasted only until the order was final, which destroys the roster's keys.

**What it cost.** Staff must erase such a copy themselves, as in 0.3.0.

**Test.** `an_order_without_copy_keys_lists_a_guests_copy_as_hidden_only_if_it_is` in `crates/replica/src/erasure/kin_tests.rs`.

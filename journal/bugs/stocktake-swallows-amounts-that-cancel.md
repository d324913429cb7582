# A stocktake from an old version swallows later amounts

Status: fixed

**How it showed.** An independent test of counts on real processes read 50, handed all 50 out, and sent a stocktake of 48 with the version that it had read. The count was then a plain 48. A delivery that equalled earlier hand-outs vanished in the same way, as did an amount on a field that held text.

**Cause.** The device compared sums to tell whether a count had had amounts, and looked only at values that were numbers.

**Fix.** A stocktake replaces a count that has ever had amounts only if its version has exactly the updates of the device's copy. Otherwise the old values stay as a dispute. If no value could show the amounts, it is refused.

**Cost.** A stocktake is now also disputed if the count's amounts all came before an earlier stocktake, and another field has changed since the read. A record does not say which updates added its amounts.

**Test.** `a_stocktake_leaves_a_later_amount_that_cancels_the_earlier_ones` and `a_stocktake_is_refused_if_no_value_could_show_a_later_amount` in `crates/replica/src/client/stocktake_tests.rs`.

# An unset that was written again swallowed an amount that its writer had not seen

Status: fixed

**How it showed.** A phone's unset of a field was held back. The shelter added 5 to that field and wrote the unset again, and the 5 showed nowhere. It was found while reproducing [a related lead](ruled-amounts-after-an-unset-vanish.md).

**Cause.** Markers say that a value absorbed nothing only if the value is a number. Any other stand-in absorbed the amounts at the ruling device.

**Fix.** Each value of a stand-in absorbs what the original's did. If the field has amounts, it is checked as a stocktake is.

**Cost.** Such a write is refused, with the advice to count again, if the device cannot tell whether its writer had seen those amounts.

**Test.** `an_unset_that_is_written_again_absorbs_no_amount_that_its_writer_had_not_seen` in `crates/lab/tests/lab/carrying_on.rs`.

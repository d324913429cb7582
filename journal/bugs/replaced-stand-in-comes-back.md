# A value that was written again and then replaced came back with its original

Status: fixed

**How it showed.** In an independent test of rulings, staff marked a person reunited after a ruling had shown her as missing. When the original arrived, she was both.

**Cause.** The merge treated an original and its stand-ins as unrelated writes. Only the view knew that they were one, so an edit could replace only those that had arrived.

**Fix.** In the merge, they stand or fall together in each field. The record notes which fields a stand-in wrote, and a twin that arrives after its value was replaced adds none. A stand-in no longer replaces a removal that its original had not seen.

**Cost.** A note of about 30 bytes in the record for each field that is written again.

**Test.** `a_value_that_was_written_again_and_replaced_does_not_come_back_with_its_original` in `crates/lab/tests/lab/carrying_on.rs`, and `stand_ins_and_originals_act_as_one_write_in_every_causal_order` in `crates/record/tests/model.rs`.

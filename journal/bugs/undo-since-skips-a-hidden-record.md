# `revoke --undo-since` skipped a record that the thief had hidden

Status: fixed

**How it showed.** A stolen shelter marked a woman dead, and ordered her erased. The command exited 0 without naming her, and she was dead once the order was undone. It was found by an independent tester, a model.

**Cause.** The value was put back by an ordinary edit, and the command ignored the refusal `erased`.

**Fix.** `Replica::put_back` writes under an erasure that is not final. The command names the fields that a final one has destroyed, and the erasures that a revoked shelter has ordered or undone.

**What it cost.** Nothing.

**Test.** `a_value_that_a_stolen_shelter_changed_and_then_hid_is_put_back_and_its_order_is_named` in `crates/cli/tests/cli/rulings.rs`, and `a_value_is_put_back_under_an_erasure_that_may_be_undone_and_is_named_under_a_final_one` in `crates/replica/src/membership/undoing/mod.rs`.

# `revoke --undo-since` removed a count of zero that followed an unset

Status: fixed

**How it showed.** A count was unset, and got +5 and -5, so it read 0. A stolen device set it to 10. After the undo, the field was
absent. An independent test of the operator's commands found it.

**Cause.** The undo remembers each value as it was when it was written, and so missed that a later amount had
[turned the removal into a count](count-vanishes-at-zero.md).

**Fix.** A removal comes back as a count if an honest amount names it. A thief's amounts do not make it one.

**Test.** `a_count_of_zero_after_an_unset_comes_back_only_if_its_amounts_were_honest` in `crates/replica/src/undoing/mod.rs`.

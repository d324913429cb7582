# "Unavailable here" did not give the id and age of each own edit

Status: fixed

**How it showed.** By reading the promise beside the checker. A handheld that has edited a record with no copy must list all its own writes to it, each with its id and age. It gave only their merged result, and the checker asked for no more.

**Cause.** The phone kept those edits only as a merged record.

**Fix.** It notes each one's id and time until a copy comes, and the reply lists them as `own_writes`. The checker requires every id.

**Cost.** About 14 bytes for each such edit.

**Test.** `an_unavailable_record_must_list_every_edit_even_after_a_lost_disk` in `crates/check/tests/judge.rs`, and through the checker, the story `blind-edit-is-no-version` in `crates/lab/tests/stories/mended`.

# An edit that a phone never showed keeps it from reading at its next camp

Status: fixed

**How it showed.** Hostile world 5115837 broke `OwnWrites`: after two hours beside a shelter, a phone still could not read a record that it had edited.

**Cause.** Another phone had replaced its text in some other record. It let go of that text, so its cache could never go back to before that edit, which the new camp lacked.

**Fix.** A phone keeps its own replaced text until it has shown the record without it (`member/replaced_bodies.rs`). [So does a nearly full one](full-phone-is-parked-by-an-unshown-edit.md).

**Cost.** Up to 64 replaced bodies for each record that is not read again.

**Test.** The story `unshown-edit-replaces-own-text` in `crates/lab/tests/stories/mended`.

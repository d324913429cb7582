# A ruling gave a revoked phone's writes a shelter's authority

Status: fixed

**How it showed.** In an independent test of rulings, a revoked phone's held-back writes lifted a mark of "do not disclose" and reported a death as the shelter's own word.

**Cause.** Trust was judged by the device that wrote the stand-in.

**Fix.** A stand-in counts as a shelter's only if its original does too, and is flagged as revoked if either is. Undoing a revoked device's edits covers their stand-ins. The list of held-back writes says which are from a revoked device.

**Test.** `a_ruling_gives_a_handhelds_write_no_more_say_than_it_had` in `crates/lab/tests/lab/carrying_on.rs`, and `a_revoked_devices_edit_is_undone_though_a_ruling_wrote_it_again` in `crates/replica/src/undoing/mod.rs`.

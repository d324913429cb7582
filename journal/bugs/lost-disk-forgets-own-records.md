# After a lost disk, a device caught up without its own records

Status: fixed

**How it showed.** Independent tests of the radio and under load found that a wiped or restored phone said that it had caught up, and then called its own custodied reports "unavailable here". A wiped laptop called them partial.

**Cause.** Nothing told the device which records its lost disk had written to, and nobody sent for their bodies.

**Fix.** When its view has writes of its own that its disk does not remember, a device asks its hub which records those were to, and says "catching up" until it knows. It then keeps copies of them and sends for the bodies that it wrote (`member/recovery.rs`). For up to a day, a session that wrote on the lost disk is told "catching up" for a record whose own text has not come back. A new session reads it as partial. A handheld hub can list only what is above its floor, and the records in its index. The device then asks each later hub again, and meanwhile takes back any record of its own that a client asks for.

**Cost.** Records that a person had released come back too, as far as there is room.

**Test.** The stories `own-records-after-a-lost-disk`, `own-text-is-never-pending` and `own-bodies-after-a-lost-laptop` in `crates/lab/tests/stories/mended`, which fail at `0d8df1a`.

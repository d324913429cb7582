# A phone with no copy erased an unread text beside an amount, or in a place or a guest

Status: fixed

**How it showed.** An independent tester, a model, had a 1 MB phone list some records, lose its hub and its copies, and edit them with `seen`. An edit of a text and an amount, of a long place and a status, or of a long guest and a place, each replaced a value that nobody had read.

**Cause.** `spare_unknown_texts` had a test of its own for an edit of several fields, which did not count amounts. It also took headline fields and guests to be short.

**Fix.** Both paths share `is_of_one_field`. With no copy, a value is replaced only if the device remembers showing it, in any field. So that an edit of a status still replaces the status which came with an unread text, the device remembers which of such an update's values were short.

**Cost.** A phone that has restarted, and has neither a copy nor a hub, now also [leaves a status as a dispute](phone-with-no-copy-leaves-a-seen-value.md). It takes up to 16,384 more hashes in memory.

**Test.** `a_phone_with_no_copy_leaves_an_unread_text_in_any_field_and_beside_an_amount` in `crates/replica/src/client/unread.rs`.

# A text that was written together with another guest's is not destroyed

Status: open

**How it showed.** It was found while designing erasure. One edit of a roster sets long notes for two guests, as an import does. When one guest's erasure is final, her note is hidden, but stays in the stored text.

**Cause.** An update has one digest for all its long values. Nobody could check the other guest's note against the writer's signature once hers was gone, so the text is kept whole until all its guests are erased.

**Fix.** None has been tried. An update could have a digest for each value, at 16 bytes each in every summary, which would not help the updates that are already signed. Or the confirming shelter could sign what is left of each such text, if it has them all.

**Test.** `known_bug_a_text_that_was_written_together_with_another_guests_is_destroyed` in `crates/replica/src/erasure/destruction_tests.rs` is expected to fail.

# A text that was written together with another guest's is not destroyed

Status: open

**How it showed.** It was found while designing erasure. One edit of a roster sets long notes for two guests, as an import does. When one guest's erasure is final, her note is hidden, but stays in the stored text.

**Cause.** An update has one digest for all its long values. Nobody could check the other guest's note against the writer's signature once hers was gone, so the text is kept whole until all its guests are erased.

**What is fixed.** No new write shares a text. An import writes each guest's long values apart, and any other write that would mix them is refused, unless it stands in for an earlier one.
We chose refusing over splitting the write, because a client is given one update's id, and that update's stage would not speak for the other parts. The test is `no_write_puts_a_guests_long_value_in_one_text_with_anybody_elses`.

**What is left.** Texts that release 0.3.0 or earlier wrote. [An attempt](../attempts/destroy-a-shared-text-once-replaced.md) destroyed such a text once the other guests' values had been written again, and made peers refuse its whole bundle.
Every device on 0.3.0 takes a tombstone for a forgery unless all the text's guests are erased, so any fix needs a new wire version. These were weighed on paper:

| option | cost |
| --- | --- |
| A digest for each value | It adds 12 bytes a value to summaries, which go everywhere |
| The one digest is made from a hash of each value, so that an erased value can give way to its hash | The best so far, since summaries do not grow. But a blanked text would then match its digest, so each of about ten checks of a text must also ask whether an erasure allows each blank, or any carrier could destroy a note. Unlike a tombstone, a blanked text must still be fetched, pushed and cached, by phones that lack the summary which says whose each value is |
| An import writes each guest's long values in an update of their own | A roster of 500 guests with notes would be 500 texts to fetch. Edits through the API would still share one |
| The confirming shelter signs what is left of each such text | It is the only one that helps the updates that are already signed. That shelter may lack the text, and a stolen one could change the other guests' notes |

**Test.** `known_bug_a_text_that_was_written_together_with_another_guests_is_destroyed` in `crates/replica/src/erasure/destruction_tests.rs` is expected to fail.

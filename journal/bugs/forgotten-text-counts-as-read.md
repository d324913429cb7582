# An edit erases a text that its device has forgotten was unread

Status: fixed

**How it showed.** A phone showed a report whose text was pending, and restarted. An edit of the status and the text, with that read's `seen`, then replaced the unread text everywhere. At a shelter it was enough for another client to list 8,300 sightings in between. An independent tester, a model, predicted it from the code and reproduced it.

**Cause.** The device remembered which texts it had *not* shown, in a bounded map in memory. Whatever it forgot counted as read.

**Fix.** It now remembers only the texts that it *has* shown, which lists do not push out, and any other text is spared. Three more places let forgetting count as reading:

- A phone with no copy left of the record replaced a named update in every field. It now spares the fields outside the headline, unless it remembers showing that update whole.
- Once a row of shown records was full, every record counted as shown, so an edit with no `seen` replaced values that nobody had read. A full row now keeps its latest records, and only those count.
- A full row was known by its length, so after a rise in `capacity` the records that it had left out counted as never shown, and a new record about one did not depend on it. The row now says that it has overflowed.

**Cost.** If a device restarts between a read and an edit of both a short value and a text, the old text stays as a dispute even though it was read. The reply lists it in `spared`.

**Test.** `a_text_that_was_pending_stays_unread_through_a_restart_though_it_has_arrived_since` and the three tests after it in `crates/replica/src/client/unread.rs`, and `a_record_that_a_full_row_has_let_go_of_may_have_been_shown_however_the_disk_grows` in `shown.rs`.

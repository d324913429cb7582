# A record grows for ever with plain edits

Status: fixed

**How it showed.** Edits that set a status and a place alternated with edits that set only the status. After 3,000, a phone's copy of that record of three fields took 52,728 bytes, against 197. An independent tester, a model, found it on real processes.

**Cause.** An edit that needs no note does not touch `status/~device`, so the last note outlived its value. No later edit named that note's update, since only values are named.

**Fix.** An edit that writes a note also names the updates whose notes are left in that field. It does so only if it replaces every value in its own fields, so that those updates are in its past and have nothing else to lose. A 0.3.0 device merges the edit in the same way. The reply's `replaced` leaves them out.

**Options.** Unsetting the note in each edit that needs none would leave a removal in its place, so every later edit would have to unset it again.

**Cost.** One more id in such an edit. A note that lists spared texts is not swept, so a record still grows by one for each edit that replaces an update in one field and spares it in another.

**Test.** `the_notes_of_values_that_have_been_replaced_do_not_pile_up` in `crates/replica/src/client/device_notes.rs`.

# An upgrade turns command-line edits that were made in turn into disputes

Status: a limit of the model

**How it showed.** An independent test of the desk found it. Under an earlier release, one shelter set a status, and another received it and then set the place. After the upgrade the card says "Accounts differ", and the kiosk says "Ask at the desk". No value is lost.

**Cause.** `are_written_apart` in `crates/api/src/accounts.rs` takes a missing `after` to mean that the writer had not seen the other edit. Earlier releases wrote none.

Two edits on one device make the same false dispute if each gives `--seen` for only its own field. That case has no test.

**Why it stays.** The two edits have the same bytes whether or not the second writer had read the first. A segment's `needs` say what the hub had, and not what a client had read, and neither an edition nor a phone's cache keeps them. Reading such a pair as ordered would put one writer's "alive" at another's place on the kiosk, so the dispute is the safe answer. Concurrent first edits also lack `after`, so its absence cannot be read as order.
Naming replaced values [by field](edit-with-no-seen-erases-an-unread-text.md) does not help: an old edit of the place says nothing of the status, and never will. A `seen` that names one field's value is the same request as that of a client which read the record before the other edit, and that dispute is real.

**Test.** The expected failure `known_bug_edits_that_an_earlier_release_made_in_turn_are_not_disputed` in `crates/replica/src/client/device_notes.rs` strips the notes from a view. It does not run an earlier release.

# A guest who left with no `left-as` is not known as a child, or found from another camp

Status: fixed

**How it showed.** A program unset a guest of 15 through the API, and the kiosk then gave the place of an unlinked sighting that guessed 19. A search that a camp with no laptop sent out did not bring such a guest's name either. It was found by reading the limits of [two](check-out-forgets-a-child.md) [fixes](camp-is-not-told-of-a-departed-guest.md).

**Cause.** A record keeps nothing of a value that has been unset. The desk and the command line write `left-as` for that reason, but other programs need not, and the first releases did not.

**Fix.** The merge keeps each value of a guest that only unsets have replaced, in one of the record's own notes (`record/src/departed.rs`). No client writes `left-as` any more. A shelter restores earlier check-outs from its log, in a migration.

Three other rules were considered, and not built:

- Having the device write the note is still a copy, and a phone may have no roster to copy from.
- Keeping the replaced value with the latest timestamp is simple, but a slow clock would bring back an age that had been corrected, and one side of a dispute would be lost.
- Keeping every replaced value makes a roster grow with each change of bed.

**Limits.** Of a guest whose value is long, only the name is kept, so they count as a child. The time of a check-in is still copied into `since` by the desk and the command line, and is lost if another client replaces the guest first.

**Test.** `a_child_who_was_checked_out_through_the_api_protects_a_namesake` in `crates/lab/tests/desk/protecting.rs`, `a_search_that_is_sent_out_finds_a_guest_who_has_left` in `crates/replica/src/index/mod.rs`, and the tests in `departed.rs` in `crates/record/src` and `crates/replica/src/migrations`.

# Just after a start, the desk says that it has no unread messages

Status: fixed

**How it showed.** A shelter with 22,006 entries and two unread messages was killed and started. Its page of messages said "There are no unread messages". They came 2.4 seconds later, and 0.6 seconds later at the next start, on an overloaded machine. A shelter with four people did the same.

**Cause.** `Inbox` in `crates/desk/src/cases/inbox.rs` starts empty, and is filled in the background. The page cannot tell an empty inbox from one that has not been read yet. The page is live, so nobody needs to reload it.

**Fix.** The inbox knows whether it is complete. The page waits up to a second for that, and otherwise says that the desk is still looking. The messages that were known before the start are now read first.

We then went through everything else that the desk keeps in memory, for other pages that answer from a view that has not caught up:

| view | fault | fix |
| --- | --- | --- |
| The inbox, after an erasure is undone or the feed skips changes | It waited up to 20 s, and then read every record, while the page said that there were no messages | It is incomplete meanwhile. An erasure has only its own entries read, at once |
| The list of waiting families, after the feed skips changes | It still called itself complete | It says that it is still reading |
| The twins among rosters and supplies from release 0.2.0 | A page waited 100 ms for the first listing, and other pages not at all, so a renamed twin could be listed twice | Every page waits for the first listing |
| The totals | [See their own entry](totals-still-count-an-erased-person.md) | |
| The names under marks | None. Each use checks them against the device's list | |

**Test.** `a_shelter_that_has_just_started_never_says_that_it_has_no_unread_messages_when_it_has_one`, `an_unread_message_is_back_as_soon_as_its_persons_erasure_is_undone`, and `every_page_waits_for_the_first_listing_and_none_for_a_slow_later_one`. The list of waiting families has no test of a gap in the feed.

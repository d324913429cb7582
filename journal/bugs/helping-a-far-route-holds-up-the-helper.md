# Fetching old slices for a far route held up the devices that did it

Status: fixed

**How it showed.** An independent test of [the fix for far routes](far-route-falls-behind-a-camp-of-phones.md), on real processes, found six ways in which it delayed news that used to come at once. Nothing was lost.

| what happened | cause | fix |
| --- | --- | --- |
| A truck met another twice, and then brought its own shelter nothing for 7 days | The peer that was furthest behind took the whole fifth of the disk, even while it stayed away | Carriers are helped only while no shelter is behind, and each peer has an equal part (`peers_with_room`) |
| On passes of 20 KB, a helping camp got no news at all | Old slices went first, and one that was cut short began again at every pass | The first 96 KB of news go first (`NEWS_FIRST_BYTES`), and an old slice is resumed like any other |
| A helping camp's phones filled, and missed 15 or more tours of 30 | Old slices stood at the end of the log, and could not be let go before the news in front of them | They go once no peer waits for them (`drop_backfilled`) |
| A camp of phones waited 52 tours for a backlog that it used to skip after 3 | Its drone fetched that backlog for it, so it never went 48 hours without a slice | A handheld or a drone is helped only with what it asks for again (`note_progress`) |
| At 500 bytes a second, a helping truck got no more news from its source | Old slices filled the frame that had the source's hello, so the truck gave up on the greeting after 20 seconds | A peer that has proved who it is, and been asked for its log, has 40 seconds (`HELLO_WITH_BULK_TIME`) |
| A truck with the release before gave a helping camp no news | That release sends nothing that comes after a slice which it is asked for again, and no longer has | If a peer has finished and its news has not come, it is asked for the news alone (`ask_for_withheld_news`) |

A second test found that two of those fixes slowed or stopped a vehicle that was catching up a shelter. On passes of 100 KB the news left no room for the old slices, so such a vehicle now has the old slices first, as it used to.
And peers that lacked the same slices got only one part among them, so each may now go past its part until the whole fifth is spent.

**Cost.** A link to a peer that hangs just before its hello stays open for 20 seconds more. A peer is helped more slowly while others are helped too, for up to 7 days after they were last met, and a small truck may let go of newer slices to make room for old ones. So the shelter in the first row still has its news 2 tours later than at `ce75612`. A peer that falls behind later has its part in addition to what was
already fetched for others. With drones in place of the trucks in the third row, the camp still had one tour's news late in 30, which it did not at `ce75612`.

**Test.** In `crates/lab/tests/stories/mended`: `absent-vehicle-takes-the-room-for-old-slices`, `helping-hub-gets-news-on-short-passes`, `old-slices-cross-short-passes`, `old-slices-do-not-fill-the-phones`, `hello-shares-a-frame-on-a-slow-link` and `camp-of-phones-skips-a-long-backlog`.
For the second test, `shelter-catches-up-on-short-passes` and `three-shelters-lack-the-same-slices`. For the last row, `a_peer_that_sends_no_news_while_it_is_asked_for_old_slices_is_asked_for_the_news_alone` in `crates/replica/src/exchange/backfill.rs`. Each fails without the fixes.

# A wiped laptop showed a person whom another district had marked

Status: fixed

**How it showed.** An independent tester, a model, wiped a laptop that had no phones beside it. As it refilled from the headquarters over a slow link, its kiosk gave a protected person's place for 28 seconds.

**Cause.** No receipt names a core, so the wait ended once the laptop had its own district's positions. It added the cores that its camp's phones listed, and not those of any other peer.

**Fix.** A shelter that knows that it lost a disk waits for the other districts' news that any peer has listed, across a restart too. It doubts its marks until it has that news, even if a vehicle that lacks it ends the wait.

**Cost.** Such a laptop says "catching up" until it has the whole province's summaries, and not only its district's.

**Test.** `a_wiped_shelter_doubts_its_marks_until_it_has_the_news_of_other_districts_that_a_peer_lists` in `crates/replica/src/doubts/tests.rs`.

# A returning crowd stalled a camp's keepers, and a keeper's sighting was lost with its phone

Status: fixed

**How it showed.** An independent tester, a model, had 200 phones with no laptop write 60,000 sightings, and then leave and come back together. The keepers computed for minutes. A sighting that was logged on a keeper reached no other disk, and was lost with that phone. In a simulated valley of 950 devices, the same cause kept one device busy for over 40 minutes.

**Cause.** A writer learnt that a position was confirmed only along with a mark, and a camp with no laptop gives no marks. So every return made all of a member's writes doubts again. Each new doubt had the open ones asked again, of every peer, with no limit. The keeper answered each question as it read it, and decoded its whole log for each writer.

**Fix.** A writer is told of each confirmation at once, and stores it. A hub asks one witness about each position, within a window. A witness queues questions, answers them in bounded steps while its link is not busy, and keeps the ids of the segments that it has decoded. [The options](../confirming-positions-once.md) has the reasons.

**Cost.** In a camp with no laptop, each batch of a member's writes costs one more message from the hub and one more commit on the member. The ids take 12 bytes for each position in a segment that was asked about, until the next half-hourly tidying. A witness that has hung delays its questions by 5 seconds.

**Test.** `crates/replica/src/sync/placed/crowd_tests.rs` counts the positions that are looked up and the summaries that are decoded.

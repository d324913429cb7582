# Long waits started again at every restart

Status: fixed

**How it showed.** An independent test of carriers restarted devices once a day. In each case a device that stayed on did well.

- A full phone, alone or in a full camp, gave a sighting to a truck that was then lost, and never gave it to another.
- A camp of phones that had fallen behind its only drone got no more news.
- A truck with one damaged segment never delivered an intact sighting that came after it.

**Cause.** Each of those ends with a wait of 12 to 48 hours. The running time was saved, but the start of the wait was only in memory. The running time also stopped while a device was off.

**Fix.** `waits/` in the replica has one stored kind of wait: `Wait` for one subject, and `Waits` for many. Their clock also counts downtime, which is measured by the time of day at each start, up to 14 days.
A clock that is set forward while a device is off can therefore end a wait early, as if the device had stayed on and met nobody. Every duration in the replica of over ten minutes was reviewed:

| wait | now |
| --- | --- |
| A hub's trust in a vehicle, and when it last had news | Stored. A hub keeps the waits of members that have not joined it again yet |
| A writer's wait for a position, and for the segment that has it | Stored |
| Skipping ahead in a log, and passing over a segment | Stored |
| Doubts about a log's floor and its blocked segments | Stored, with their counts of contacts |
| Spreading a held-back write, and asking a vehicle for a refresh | Stored |
| A hub's wait for updates that a member has shown, and that seem lost | It was stored, but started again whenever that member was off at a tidying. It now goes on |
| The half-hourly tidying, which a device that ran for less never did | Stored. If it is overdue, it runs two minutes after the start |
| Routing of bundles, fetch requests, leases, editions and districts | These were stored already. They stay on running time, because some of them discard things when they end |
| The expiry of spare copies in transit | It still starts again. Those copies go anyway when their room is needed |

The running time is now also saved whenever a run's length has doubled, so that runs of under 15 minutes count.

**Cost.** A few more rows of state. A row of `Waits` has at most one range for each 16 KB of capacity, and at most 1,024. If there are more, the oldest are saved first. The effect on speed was not measured.

**Test.** The stories `restarted-phone-gives-up-on-a-lost-truck` and `restarted-camp-skips-a-long-backlog`, the tests in `crates/replica/src/waits/tests.rs`,
`a_phone_that_is_switched_off_each_night_is_told_that_what_it_showed_is_lost` and `a_blockage_is_found_by_a_device_that_restarts_between_contacts`.

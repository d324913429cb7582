# A truck's driver is told to drive on before a phone that has just been switched on has its news

Status: fixed

**How it showed.** An independent test of small phones sometimes failed in its set-up, since a truck that had left when its backlog was zero had brought the phone nothing. In five trials with a new phone that had one write, the two were linked within 0.4 seconds and the backlog was zero at 5 seconds, but the news came only after 8.7 to 13 seconds.

**Cause.** A lone phone with an empty log listens for a hub for 7 to 13 seconds, and takes in news only once it has become one itself. Meanwhile it hands its own writes to a vehicle. No logs are compared on that link, so the vehicle knew of no backlog. Nothing was lost, and the next pass brought the news.

**Fix.** A vehicle that is linked to a phone or a laptop reports a backlog until it has compared logs with some hub (`has_yet_to_compare_logs`). It does so only for the first 30 seconds of the link, which is longer than any device listens,
so a phone that can never be a hub does not hold the driver for ever.

**Cost.** The size of that backlog is unknown, so it is given as one summary, and the driver is told to stay a second more until it is known.

**Test.** `a_truck_has_a_backlog_for_a_phone_that_has_yet_to_become_its_own_hub` in `crates/replica/src/client/status.rs` fails without the fix.

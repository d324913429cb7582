# A truck's driver is told to drive on before a phone that has just been switched on has its news

Status: open, not tried

**How it showed.** An independent test of small phones sometimes failed in its set-up, since a truck that had left when its backlog was zero had brought the phone nothing. In five trials with a new phone that had one write, the two were linked within 0.4 seconds and the backlog was zero at 5 seconds, but the news came only after 8.7 to 13 seconds.

**Cause.** A lone phone with an empty log listens for a hub for 7 to 13 seconds, and takes in news only once it has become one itself. Meanwhile it hands its own writes to a vehicle. No logs are compared on that link, so the vehicle knows of no backlog. Nothing is lost, and the next pass brings the news.

**Fix.** None yet. The vehicle could report a backlog for as long as a linked handheld has no hub, but a handheld that can never be one must not hold the driver for ever.

**Test.** `known_bug_a_truck_has_a_backlog_for_a_phone_that_has_yet_to_become_its_own_hub` in `crates/replica/src/client/status.rs` is expected to fail.

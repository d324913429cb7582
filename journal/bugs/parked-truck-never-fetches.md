# A parked truck's fetch waits until it leaves and comes back

Status: fixed

**How it showed.** In an independent test of clients, a truck waited 150 seconds for a record beside the shelter that had it.

**Cause.** An inquiry was made only when a contact began. A search that was sent out while a truck stood in the camp missed that truck too.

**Fix.** A new request goes out at once on any contact that is open. Later requests in the same contact join the last inquiry, so that a long stay does not use up the 16 that a device may have.
What was asked for in vain is not asked for again in that contact for 25 minutes.

**Cost.** More notices cross a long contact. That was not measured.

**Test.** `crates/lab/tests/stories/mended/parked-truck-never-fetches.story`, and `a_parked_truck_takes_every_search_that_is_sent_out_during_its_stay`.

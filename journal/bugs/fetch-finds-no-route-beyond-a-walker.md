# A fetch from beyond a walker waited four days

Status: fixed

**How it showed.** A fetch that took 19 hours by truck took 116 when a phone walked the last stretch. The find is from a run traced by an independent tester, a model.

**Cause.** Only a hub told its routes within a camp, and nobody told them over a thin link or a headquarters. With no route, an ask went only to the districts at its two ends, until it widened.

**Fix.** A walker tells each hub its routes, and so do both ends of a thin link or a link to a headquarters. A route over such a link counts as ten days old, so that any road is preferred. An ask with no known route goes to the whole fleet.

**Cost.** Those links carry about six bytes for each district when they open. An ask that is made before any route is known floods the fleet.

**Test.** The stories `fetch-finds-no-route-beyond-a-walker` and `fetch-finds-no-route-beyond-a-headquarters`, and `the_route_is_that_of_the_latest_chain_of_contacts`.

# A headquarters spoilt the ferry plan

Status: fixed

**How it showed.** Adding a headquarters took the same route's forecast p95 from 7.1 hours to "over two weeks". It was found by an independent tester, a model.

**Cause.** The overview lists a headquarters as a camp, and the planner took it for one that no vehicle reaches.

**Fix.** The overview marks that entry with `is_headquarters`. The planner, the map, the driver's suggestions and the form for positions all use `Overview::places`, which leaves it out.

**Cost.** None.

**Test.** `a_headquarters_is_no_camp` and `a_headquarters_is_no_place_for_a_vehicle`.

# Two drills that started together wrote to each other's devices

Status: fixed

**How it showed.** The drill's check once found a thousand copies of updates that none of its clients had written. Another run of
the same test had started on that machine within seconds of it. It was found by the project's own test suite.

**Cause.** The test chose a range of free ports, and started its devices only later. A drill's devices take no token, so the
clients of both runs used whichever had the ports.

**Fix.** The test holds one port of its range from the moment that it chooses it. Its load, faults and checks are unchanged.

**Test.** `the_promises_hold_for_real_clients_while_devices_are_killed_and_wiped` in `crates/lab/tests/lab/drill.rs`, run twice at
once.

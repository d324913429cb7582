# A large import delays other writes for seconds

Status: open

**How it showed.** In [three alternating runs](../timing-a-release.md), a write's p99 beside an import of 30,000 guests was 2.9 s at `11d7417a`, and 1.5 s at `c3f2551`. The target is 50 ms. The import itself took 12 s, against 8.
The same runs show about 30% fewer reads and writes a second at a large shelter, and 25 to 100% more CPU for a backlog.

**Cause.** It has not been traced.

**Test.** `tools/benchmark.py` measures it. There is no expected failure, since tests do not judge speed.

# A record that another district edited was never whole

Status: open

**How it showed.** `fork --seed 3`, simulated at `003887e9` and at `53852a6c`, breaks `WholeAtThree` for one of 4,706 sampled records. A phone of another district set a long field of it at hour 38, and at hour 336 no shelter had the record whole. No other clause is broken.

**Cause.** It has not been traced. The passes of this run have room, unlike those of [the untidy runs](texts-stay-put-in-an-untidy-province.md). [A patch](../attempts/addenda-first-copies.md) mends stale routes and stray first texts, and has not been tried on this run.

**Test.** There is only that run, which takes 22 CPU minutes, and no expected failure.

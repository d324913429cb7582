# Where roads miss the publishers, many texts stay in their camp

Status: open, tried

**How it showed.** In `fork --untidy --seed 73`, simulated at `c3f2551`, 95 of 300 probes never opened. Of 62,161 bodies, 2,994 never left their camp, and 12,821 never reached three shelters.

**Cause.** It has not been traced. No carry was refused and every probe was found (p50 85.5 hours), so full phones do not appear to be the cause.
The 2,917 contacts moved 922.6 MB:

| what | MB | share |
| --- | --- | --- |
| Bodies | 283.2 | 30.7% |
| Receipts | 270.5 | 29.3% |
| Summaries | 179.3 | 19.4% |
| Bookkeeping | 133.4 | 14.4% |
| Pushed bodies | 32.4 | 3.5% |

Receipts and bookkeeping together took more than bodies, which is the first lead. Whether the passes have room for every text has not been shown, and `basin` was not run.

**Test.** None. The run took 2,034 seconds on 4 threads of a busy machine.

**Cause, and a fix that is not yet in.** Asks for other districts' notes outrank bundles. [Addenda](../attempts/addenda.md) brought the texts that never left their camp from 2,846 to none, but fail two tests.

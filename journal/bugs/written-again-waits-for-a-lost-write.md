# What is written again after damage can wait for the lost write

Status: open

**How it showed.** In the outside case `store-written-again-counts-twice`, damage takes a write from a phone after one shelter has it. The phone goes to another shelter, and `stranded --write-again` succeeds, but that shelter does not count the amount within a minute.
The case holds at `003887e9`, and stopped there in one run at `53852a6c`, so it did not reach its test of counting once.

**Cause.** It has not been traced. Between those commits, [a repaired device's writes came to depend on its lost ones that another disk has](write-overtakes-its-writers-lost-write.md), which would hold the new write back until the lost one arrives.

**Test.** There is only that case, and no expected failure.

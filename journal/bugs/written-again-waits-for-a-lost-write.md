# What is written again after damage can wait for the lost write

Status: fixed

**How it showed.** In the outside case `store-written-again-counts-twice`, damage takes a write from a phone after one shelter has it. The phone goes to another shelter, and `stranded --write-again` succeeds, but that shelter does not count the amount within a minute.
The case holds at `003887e9`, and stopped there in one run at `53852a6c`, so it did not reach its test of counting once.

**Cause.** [A repaired device's writes depend on its lost ones that another disk has](write-overtakes-its-writers-lost-write.md). That rule took in the writes that stand in for stranded ones, whose purpose is to be shown without the lost write. So each waited for just what its original waited for.

**Fix.** A stand-in for one of the device's own writes leaves out that dependency (`RepairWait::past_for_a_write`). Ordinary writes keep it, before the stand-in and after it.
Dropping the dependency for all later writes was rejected, since those have no flag that says that they may be out of order.

A writer's updates are shown in order. So if the device made an ordinary write between the repair and `--write-again`, the stand-ins still wait behind it until the lost write arrives, or until a shelter runs `held-back --write-again`.

**Test.** `what_a_phone_writes_again_is_shown_without_its_lost_write_and_its_later_writes_are_not`, in `crates/replica/src/repair/limit_tests.rs`.

# Custodied writes were copied before only copies

Status: fixed

**How it showed.** An independent tester, a model, found it in a simulated run with no faults. A phone reached a camp with 2 MB of custodied writes and 400 KB that no other disk had. On a radio of 25 KB a second, 163 of those 200 writes missed three disks in 2 minutes.

**Cause.** A write was urgent only for 2 minutes after it was made. An older one waited 30 seconds for the log, and never paused bulk traffic, whatever the number of its copies.

**Fix.** The writer's backlog has a queue for older writes that no other disk has. It comes after fresh writes and before all others, and its writes are urgent for 2 minutes from when company arrives. While any of them waits, writes that have another copy are not handed in again.

**Cost.** Such writes are relayed one by one after 10 seconds, which takes more of the radio than the log does. A backlog of over 4 MB is still left to the log. Nothing tells a write on two disks from one on three that has no shelter, so those keep the order in which they were made.

**Test.** The story `mended/old-copies-go-before-only-copies`, and `only_copies_go_before_other_old_writes_and_are_urgent_from_when_company_arrives` in `custody/copies/backlog.rs`.

# After a repair, a laptop's drive did not restore its standing searches

Status: fixed

**How it showed.** In an independent test of the operator's tools, one damaged block took about half of 40 searches. `take` exited 0 and restored none, and after the next `fill` not even a wiped laptop could get them from that drive.

**Cause.** The store still had the rows which say that it has absorbed that backup, and its next backup repeated the claim.

**Fix.** A repair that may have lost any of the desk's rows forgets which backups the store has absorbed.

**Cost.** This alone [brought back removed accounts](removed-staff-return-after-a-repair.md), so removals now leave tombstones.

**Test.** `a_backup_restores_what_a_repair_has_lost_even_after_the_next_backup` in `crates/node/src/desk_backup.rs`.

# A repeated `take` restores no staff accounts

Status: open

**How it showed.** In an independent test of restores, a wiped laptop's first `take` met a read error. The second exited 0, and the desk had no accounts.

**Cause.** From reading the code: `DeskBackup::restore` in `crates/node/src/desk_backup.rs` notes the whole backup as absorbed, even when its private rows were
withheld.

**Fix.** None has been tried.

**Test.** The repository has no test for this.

# A restored shelter says that it did not make its own writes

Status: fixed

**How it showed.** It was found while writing the comparison of upgraded, repaired and restored shelters. `floodline stage` refused a write that the shelter's own drive had brought back, though its status counted that write.

**Cause.** Only the status read the list of such writes.

**Fix.** A request for a stage reads it too, and a write that leaves the list as lasting is noted as settled.

**Cost.** One small row for each earlier run whose writes are restored.

**Test.** `crates/cli/tests/cli/same_answers.rs`.

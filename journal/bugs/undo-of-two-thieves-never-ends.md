# Undoing two stolen phones swapped their values for ever

Status: fixed

**How it showed.** In an independent test of the operator's tools, two stolen phones edited one status by turns. Each run of the undo brought back the other's value, and none the honest one.

**Cause.** The undo walks back from a value that was put back, through the edits that earlier runs had undone. It stopped at an earlier run's own edit, which is a shelter's.

**Fix.** The walk also passes through edits that put a revoked device's value back, so each run goes further back than the last.

**Test.** `undoing_two_thieves_by_turns_ends_with_the_honest_value` in `crates/replica/src/undoing/mod.rs`.

# `drive take` never ends on a phone that has no room for the whole drive

Status: fixed

**How it showed.** An independent test of the operator's tools had a phone of 1 MB take a drive of 400 to 700 kB. The command read the same boxes without end.

**Cause.** It went round for as long as any piece counted as new. A full phone evicts one piece for another, so some did in every round.

**Fix.** A round counts only if it leaves out less of some box than any earlier round did.

**Cost.** None.

**Test.** `a_round_that_only_swaps_pieces_gains_nothing` in `crates/cli/src/drive/take.rs`.

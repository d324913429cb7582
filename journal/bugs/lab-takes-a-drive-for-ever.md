# The lab took a drive in for ever, and understated lateness

Status: fixed

**How it showed.** `hostile --districts --harsh --from 41300071 --seeds 1` never ended, and a sweep that included it did not say which world had hung.
Separately, the lab's `p95 late` could be half of what an independent scorer gave.

**Cause.** The lab had its own copy of the loop of `floodline drive take`, which went round for as long as any piece was new. A full device evicts one piece for another, so two were new in every round.
The command had been corrected, and the copy had not. `p95 late` subtracted the limit's p95 from the measured p95, though those are different finds. A probe whose write was refused started no rumour, and so was in no count.

**Fix.** Both callers use `unload_in_rounds`. A sweep gives up on a world after `--timeout`, names its seed, and goes on. `p95 late` is the p95 of each find's own delay, and a refused probe counts as never found.

**Test.** `a_round_that_only_swaps_pieces_gains_nothing`, `a_seed_that_never_ends_is_named_after_those_before_it` and `lateness_is_each_finds_own_and_a_refused_probe_is_never_found`.

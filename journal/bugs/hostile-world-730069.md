# A write lacks its lasting copies after a shelter is declared lost

Status: open

**How it showed.** `floodline-lab hostile --districts --from 730069 --seeds 1` breaks `Remade`. An amount whose writer was later declared lost ends at only one
shelter. The world fails at `e03c634` too.

**Cause.** It has not been traced.

**Fix.** None has been tried.

**Test.** The repository has no test for this. That command reproduces it.

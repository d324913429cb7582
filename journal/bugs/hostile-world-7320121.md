# A large record stays at two shelters after two losses

Status: open

**How it showed.** `floodline-lab hostile --districts --harm two-losses --from 7320121 --seeds 1` breaks `Remade` and `Running`. A large record stays at two
shelters, and is never called lasting. The world fails at `e03c634` too.

**Cause.** It has not been traced.

**Fix.** None has been tried.

**Test.** The repository has no test for this. That command reproduces it.

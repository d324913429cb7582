# The lab cannot start devices of a release with an older store format

Status: open

**How it showed.** An independent tester, a model, ran `floodline-lab story --real` with 0.3.0 as `--floodline`, as docs/upgrading.md says to before a release. Each such device stopped at once, since its store was in a later format.

**Cause.** The lab makes each device's folder, and reads it at each census, with its own code.

**What is left.** All of it. `tools/promise-check` sets a fleet up with the programs themselves, and can upgrade half of it under load.

**Test.** There is none, since it needs the earlier program.

# Checks of a headquarters on real processes

[The patch](outside-cases-headquarters.patch) adds three outside cases, on drives, revocation and erasure. Apply it with `patch -p1` in the folder that has `checks/`, after [the patch for encrypted stores](outside-cases-encrypted.md).
The twenty-eighth review in [checker-reviews.md](../checker-reviews.md) has their results.

That review and the next also ran a patch that gave `tools/promise-check` a headquarters, and whose judge took its links to be always up. The layout `headquarters` has replaced it, and records each cut.

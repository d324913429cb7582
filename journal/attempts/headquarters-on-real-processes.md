# Checks of a headquarters on real processes

The twenty-eighth review in [checker-reviews.md](../checker-reviews.md) ran these two patches, and has their results.

[The first](promise-check-headquarters.patch) adds the scene `headquarters` to `tools/promise-check`. Seven devices in three districts have a way out, and only the headquarters is reachable by it.
The patch is not applied, because it gives every scene a headquarters, and because its judge takes those links to be always up. That weakens the check that a mark was possible (P3 and P6). To keep it, record each link's cuts as the uplinks' are, and found the headquarters in that scene alone.

[The second](outside-cases-headquarters.patch) adds three outside cases, on drives, revocation and erasure. Apply it with `patch -p1` in the folder that has `checks/`, after [the patch for encrypted stores](outside-cases-encrypted.md).

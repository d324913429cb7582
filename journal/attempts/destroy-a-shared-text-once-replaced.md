# Destroying a shared text once the other guests' values are replaced

[A text that two guests share](../bugs/text-shared-with-another-guest-is-not-destroyed.md) outlives the erasure of one of them. The idea was that a shelter writes the other guests' values again, after which the old text is nobody's but the erased guest's.
[The patch](destroy-a-shared-text-once-replaced.patch) has the second half: the sweep condemns such a text if the record no longer has anybody else's value from it.

We tried it on real processes. A shelter on 0.3.0 wrote two guests' notes in one edit, and then a note on an unrelated report. It was upgraded to the patch, the second guest's note was written again by hand, and the first guest was erased with the fleet's key.
Two empty shelters then each took its drive twice, and stayed in its range for 25 seconds.

| shelter | the drive | links dropped as forged | the unrelated note |
| --- | --- | --- | --- |
| On 0.3.0 | "damaged", with 1 false piece | 8 | Never came |
| On the patch | The same | 8 | Never came |

The first row cannot be mended without a new wire version. The second could be in part, by applying the rule as summaries arrive too. But whether a tombstone is allowed would then depend on a later edit, which a bundle's receiver need not have.
The first shelter's store also still had her text. We did not trace where: the patch leaves whole writes, such as the outbox's, as they are.

It was rejected, since it loses other people's texts to hide one that is already never shown.

# An empty standby that only small phones dial never fills

Status: open

**How it showed.** A hostile world with districts, tiny disks and a headquarters broke `Arrives` and `Identical`, as it does on 0.3.0. For its last 20 days, only camps with no shelter had a link to the standby.
The standby then failed the check of 222 of the 226 writes. Nothing was lost, and [no promise depends on a headquarters](../../docs/headquarters.md). But that page says that an empty standby fills from whoever dials it.

**Cause.** It was not traced in the code. We wrote a small story with the same symptom, and varied it. A phone of 500 KB gets its link after 31 writes have passed it. The standby shows none of them, nor a write that is made afterwards, and its search reports nothing as held back.

| change | result |
| --- | --- |
| The phone has its role's usual disk | Passes |
| The phone has its link from the start | Passes |
| A shelter's camp has the link, or meets the standby once | Passes. The hostile world also passes once a shelter's camp is linked |

So we infer that the phone has dropped the first segments of the shelter's stream, that it asks no vehicle for them on the standby's behalf, and that the standby can show nothing after that gap.
A near variant, with a phone of 400 KB and no small first write, passes, and we do not know why. In the hostile world the first headquarters had the one write that we followed, but the story has no link between the two, where real ones dial each other.

**Fix.** None was tried. Let a shelter or the other headquarters reach the standby once.

**Test.** The open story `standby-dialled-only-by-phones-stays-empty` is expected to fail.

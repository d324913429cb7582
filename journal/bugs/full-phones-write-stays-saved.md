# A nearly full phone's write stays saved, though three devices have it

Status: open, tried

**How it showed.** An independent tester, a model, filled a 4 MB phone beside the fleet's only shelter and one empty phone. Both neighbours showed its next sighting, which was still *saved* after 200 s. With a fourth device, or with room on the phone, it was marked within 25 s. Nothing was lost, and release 0.3.0 does the same.

**Cause.** The tester's steps were not kept. Filling such a phone did not show it in about 40 simulated variants, or in three runs on real processes. One of 60 random stories did. There the full phone had shown a write of the shelter's whose summary it had no room to keep.

| change to that story | the write is marked |
| --- | --- |
| None | No |
| The phone shows only an earlier record, whose summary it has | Yes |
| The camp has a fourth device | Yes |

So the write is on three disks, but something that it depends on is on only two. A mark says that a write can be shown after any two losses, so here it would be false. We had guessed that the hub failed to count the writer's own copy, and that was wrong.

**Fix.** None is possible while the third device has no room for the summaries. The tester's case may have had another cause.

**Test.** The story `full-phones-write-stays-saved` is expected to fail.

# A drone in a small fleet fills for good

Status: fixed

**How it showed.** The journal listed it, and a story showed it: with two shelters and one drone, the drone stopped carrying bodies once it was full. Summaries still crossed, and new writes stayed custodied in their camp.

**Cause.** A device lets go only when three of a firmer role hold a write, so that no two devices count on each other. With two shelters and no truck, the drone's copy was the third for ever.

**Fix.** A full vehicle carries further parcels [in transit](../transit.md), where it pledges nothing and so can drop them. An earlier fix left parcels out of its notices if three others had pledged them, which did not help a camp of one or two. That is gone.

**Test.** `crates/lab/tests/stories/mended/drone-fills-with-the-writes-of-a-camp-of-two.story` fails without the fix.

# A full hub whose cache was ahead of its log threw every pass away

Status: fixed

**How it showed.** An independent tester, a model, showed a full phone one update in another camp, and then made it a hub. Its log took nothing for two weeks.

**Cause.** A full hub reads a segment without keeping it, unless its own cache would then miss the segment. In that case it dropped the segment and said nothing. The vehicle filled every pass with the same segments, so the link never drained, and the phone never got to ask for the refresh that would have ended this.

**Fix.** The hub stops following the vehicle's log, as it does for any other segment that it has no room for. The link then drains, the vehicle refreshes the cache, and the next pass's segments can be read.

**Cost.** None was measured.

**Test.** The story `crowd-full-hub-throws-every-pass-away`.

# A large record stays at two shelters after two losses

Status: fixed

**How it showed.** `floodline-lab hostile --districts --harm two-losses --from 7320121 --seeds 1` breaks `Remade` and `Running`. A large record stays at two
shelters, and is never called lasting. The world fails at `e03c634` too.

**Cause.** The only link between the districts was a small phone. It dropped a custodied segment to make room, and kept the bundle, which was not yet lasting.
A bundle crosses a border only with its segment, and the phone never asked for that again, because it had the bundle.

**Fix.** A device takes the segment again whenever it is offered a bundle that is short of shelters, even one that it holds.

**Cost.** That bundle crosses the link a second time.

**Test.** `a_walker_that_has_dropped_a_segment_still_delivers_its_bundle`, and `crates/lab/tests/stories/mended/walker-keeps-a-bundle-without-its-segment.story`.

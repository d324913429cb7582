# A write lacks its lasting copies after a shelter is declared lost

Status: fixed

**How it showed.** `floodline-lab hostile --districts --from 730069 --seeds 1` breaks `Remade`. An amount whose writer was later declared lost ends at only one
shelter. The world fails at `e03c634` too.

**Cause.** The laptop was destroyed just after a border truck had taken its last segment, without the bundles. A holder makes an empty bundle for such a segment, but did so only if no receipt touched any of it.
A keeper had sealed the first three entries as a shorter segment, and the receipts for that one counted.

**Fix.** `Unbundled` looks only at the segment's end, from its last update that has no body. Shrinking the world showed a second way in: the holders of the bundle are never met again, and nobody declares them lost. So after ten days, only receipts from enough shelters count.

**Cost.** A few more empty bundles, each of which takes its segment across a border. That was not measured.

**Test.** `a_segment_leaves_its_district_when_a_keeper_has_bundled_only_its_start`, and `crates/lab/tests/stories/mended/segment-outruns-its-bundle-for-good.story`.

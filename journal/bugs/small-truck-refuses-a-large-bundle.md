# A small full truck never carries a large bundle

Status: fixed

**How it showed.** In an independent test on real processes, with two shelters and a truck of 1 MB, a batch of 40 texts had not arrived after ten days.

**Cause.** A full carrier has 3% of its disk for transit, a bundle has up to 128 KB, and it was taken only whole.

**Fix.** The carrier asks the sender for the part that fits, from the first position that the fewest shelters have. A part is a bundle in its own right.
On real processes that alone delivered only 24 of the 40 texts in ten tours. We blamed the empty bundles that share the room, wrongly. Each part kept its room for two tours, so the carrier now counts a shelter's `Got` without waiting for its receipt. That too changed nothing while it was only in memory, since the truck is switched off at each stop. Once it was stored, all 40 arrived.

**Cost.** One message. The sender compresses a part several times to find its size, for at most eight bundles in a contact. A single text that is larger than the room still cannot be carried.

**Test.** The story `small-truck-carries-a-large-bundle-in-parts`.

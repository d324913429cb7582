# A small full truck never carries a large bundle

Status: fixed

**How it showed.** In an independent test on real processes, with two shelters and a truck of 1 MB, a batch of 40 texts had not arrived after ten days.

**Cause.** A full carrier has 3% of its disk for transit, a bundle has up to 128 KB, and it was taken only whole.

**Fix.** The carrier asks the sender for the part that fits, from the first position that is still due. A part is a bundle in its own right.
At first the empty bundle that comes with it halved its room, and the batch took too many tours.

**Cost.** One message. The sender compresses a part several times to find its size, for at most eight bundles in a contact. A single text that is larger than the room still cannot be carried.

**Test.** The story `small-truck-carries-a-large-bundle-in-parts`.

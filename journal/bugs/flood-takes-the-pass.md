# One phone's flood kept another's sighting off a pass

Status: fixed

**How it showed.** In an independent test of security, one handheld wrote 15 MB of summaries. A later sighting from another phone missed a whole pass. By reading, padded notices could do the same.

**Cause.** A camp's writes are one stream, which crosses in order. Notices went ahead of it without any bound.

**Fix.** When one device has over 2 MB of summaries waiting for a peer, other devices' later writes go first, whole, and the peer places those that do not depend on the flood (`exchange/overtaking.rs`).
A vehicle does the same at the next shelter. Only 2 MB of notices go ahead of summaries, and a handheld's receipt has one volume.

**Cost.** Up to 512 KB of writes cross such a contact twice, and get a second place. The flood itself still travels, so bodies wait behind it.

**Test.** `sighting-overtakes-a-flood.story`, and `padded_notices_leave_room_in_a_pass_for_summaries` in `crates/replica/src/exchange/overtaking.rs`.

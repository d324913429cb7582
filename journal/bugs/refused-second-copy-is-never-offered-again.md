# A text that every neighbour had refused stayed on one disk after they had made room

Status: fixed

**How it showed.** `ThreeDisks` ignored every device that was over half full. Once it demanded second copies of those too, seed 41000269 of `hostile --tiny-disks` failed. A laptop's text stayed on its own disk beside a phone that had 39% free.

**Cause.** A member told its hub only when it stopped being full. One that made room for second copies, and was still too full to pledge, said nothing. The hub remembered its refusal, and no writer asked again until the hub changed.
Nor was a full phone that joined the camp offered such texts, as district seed 5000153 then showed.

**Fix.** A device says so once a copy that it refused would fit. Then, and whenever a device joins, writers retry the writes that are on no other disk, the smallest first, until one is refused.

**Cost.** The protocol has three more messages.

**Test.** `texts_that_were_refused_get_second_copies_once_a_full_neighbour_has_some_room`.

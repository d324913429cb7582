# A carrier counts a phone as the holder of a segment that it only read

Status: fixed

**How it showed.** We found it by reading the code for uses of a version vector as proof of a copy. No run has shown a loss.

**Cause.** A full hub may read a segment without keeping it. It said that its log had such holes only at the start of a contact. In the contact that made its first hole, it confirmed the segment like any other,
and a carrier could then drop its own copy with only two others left.

**Fix.** The hub tells its carriers of its first hole before it confirms the segment.

**Cost.** One more version vector in that contact.

**Test.** `a_phone_that_reads_past_its_first_segment_says_so_in_the_same_contact`.

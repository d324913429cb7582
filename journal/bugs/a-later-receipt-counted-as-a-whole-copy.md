# A receipt for a later position was counted as a whole copy of a segment

Status: fixed

**How it showed.** In large district world 14100, a phone dropped its second copy of a signed summary while only the writer and one truck had it whole. The shelter had only the core.

**Cause.** By reading the code, a receipt for a position was taken to speak for the whole segments before it in its stream, and a home shelter's for all that the position depends on. In a divided fleet those may be cores.
[Sending cores first at home](../cores-first.md) makes that common.

**Fix.** In a divided fleet, only a receipt for the segment's own positions lets a device drop a whole copy of it. The looser rule remains for dropping cores.

**Cost.** Phones keep their district's segments until a bundle of each is pledged, which in an overloaded district can be days later.

**Test.** `a_segment_is_not_dropped_for_shelters_that_have_only_its_core`, and `the_writes_of_a_fleets_only_laptop_gain_custody_among_small_phones`.

# A second copy erases a keeper's index

Status: fixed

**How it showed.** An independent test of [the fix for full camps](full-camp-makes-too-few-copies.md) filled a camp of three phones, and then switched two off. The third found none of the 20 sightings that its camp had logged. No release had this bug.

**Cause.** That fix let a member give up its index for a second copy, even one that did not fit afterwards. Nothing builds a phone's names again.

**Fix.** That part was undone. A second copy evicts only what a pledged copy would.

**Cost.** An index that has been squeezed can still take 13% of a disk that has no room for a second copy.

**Test.** `a_phone_that_has_no_room_for_a_second_copy_still_finds_its_camps_names`.

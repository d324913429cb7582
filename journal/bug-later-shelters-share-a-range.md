# Two copies of the fleet's key can give two later shelters the same range of volunteers' numbers

Status: open, not tried

**How it showed.** It was left over from [the fix for founding shelters](bug-old-key-gives-two-shelters-one-range.md). Two copies of the key each enrol a new shelter and delegate it, and both get the same range. A volunteer at one can then draw the number of a volunteer at the other, about once in two million pairs.

**Cause.** The range of a shelter that was not in the first enrolment is its place in a list that each copy of the key keeps for itself.

**Fix.** None has been tried. No copy can know what another has enrolled. A range that is drawn from the shelter's own random number would make a shared range unlikely, but not impossible.

**Test.** `known_bug_two_copies_of_the_fleets_key_give_two_later_shelters_the_same_numbers` in `crates/fleet/src/delegation.rs`.

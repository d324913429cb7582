# An old copy of the fleet's key gave two shelters the same range of volunteers' numbers

Status: fixed

**How it showed.** An independent test of the operator's commands found it by reading. Two copies of the key that each delegated a shelter gave both the same range. Two volunteers could then draw the same number, about once in two million pairs.

**Cause.** A shelter's range was its place in a list that each copy of the key keeps for itself.

**Fix.** A shelter of the first enrolment gets a range by its place among those shelters, which every copy knows. Earlier delegations keep theirs. Shelters that were enrolled later have [a fix of their own](later-shelters-share-a-range.md).

**Test.** `two_copies_of_the_fleets_key_give_two_founding_shelters_different_numbers` in `crates/fleet/src/delegation.rs`.

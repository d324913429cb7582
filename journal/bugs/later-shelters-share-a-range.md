# Two copies of the fleet's key gave two later shelters the same range of volunteers' numbers

Status: fixed

**How it showed.** It was left over from [the fix for founding shelters](old-key-gives-two-shelters-one-range.md). Two copies of the key each enrolled a new shelter and delegated it, and both always got the same range. A volunteer at one could then draw the number of a volunteer at the other, about once in two million pairs.

**Cause.** The range of a shelter that was not in the first enrolment was the next in a list that each copy of the key keeps for itself.

**Fix.** The range is drawn from the shelter's own random number, and is the next free one if this copy has given that out. Earlier delegations keep theirs.

Two volunteers of such shelters now get one number about once in a billion pairs, which is of the same order as for any two devices that are enrolled late. No rule can make that zero: two copies of the key that never meet have the same 512 ranges to choose from, and nothing but chance to tell them apart. Two devices with one number are reported, and lose nothing.

**Cost.** `fleet.key` lists the free ranges too, and grows by a few kilobytes at most. An older program that is given such a key delegates fewer further shelters.

**Test.** `two_copies_of_the_fleets_key_give_two_later_shelters_different_numbers` and `one_copy_of_the_key_gives_each_later_shelter_a_lasting_range_of_its_own` in `crates/fleet/src/delegation.rs`.

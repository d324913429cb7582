# Two namesakes were paired with each other's copies

Status: fixed

**How it showed.** An independent tester, a model, had two shelters that were apart import a list with two guests of one name and age, in beds 3 and 7. One list was sorted the other way. Erasing the guest in bed 3 also destroyed the other shelter's entry for bed 7, and a death in bed 7 showed on the report that was linked to bed 3.

**Cause.** Namesakes get their fields in the order of their rows, and guests with no row in common were paired by their fields. The unit test of that rule had made-up keys, which real files do not give.
A first fix paired a guest with nobody if their bed had another field on the other roster. That left the true copy unerased, and still paired by field when both the order and the beds differed.

**Fix.** A key pairs two guests only if no other guest of the same roster could have got it. `TellingKeys` in `crates/api/src/copies.rs` holds that rule, and both the lists and erasures take their keys from it. A guest who came with a namesake, or after one, is known by their notes or their bed, and never by their field, unless the two rows are alike in everything.
An order keeps a key for the guest's name, so the survivor still counts as having a namesake once the other is destroyed.

Another independent tester, a model, broke the first form of that rule in three ways. A bed that had changed hands paired the wrong namesakes, so notes now come before beds, and a bed pairs no namesakes whose notes differ. Lists grouped guests by any shared key while erasures used the pairs, so lists now use the pairs too. And a namesake who was imported later parted two copies, which showed an erased guest again, so a name's key now says which import made the guest.

**Cost.** An imported guest has up to eight keys in place of four. Namesakes whose beds and notes all differ between two lists are listed twice, until staff link them.

**Test.** `an_erasure_names_the_copy_of_a_row_that_changed_places` and the four tests after it in `crates/lab/tests/desk/erasing_one.rs`.

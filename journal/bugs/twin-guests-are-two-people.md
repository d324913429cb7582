# Two shelters' copies of one guest were two people

Status: fixed

**How it showed.** An independent tester, a model, had two shelters import one roster while apart. A death that was logged from one copy left the report that was linked to the other "In a shelter", and he counted as both found and dead. A death that one shelter had corrected came back with the other's copy. A death on the other copy reached neither a reunited family nor a camp that had seen him.

**Cause.** The graph joined two copies only if both were listed, and casework lists neither. The totals made up for that with a rule of their own. A standing search watched only the copies that it had read.

**Fix.** Copies are always one person, and the totals' own rule is gone. A copy whose rows another copy has also had, and has since corrected, adds no news. Whatever is later than one copy of a row is later than all of them. A search wakes for a guest with the same id on any roster. A family's card used to offer the other copy of a confirmed guest as a possible match, and now has one copy.

**Cost and limits.** A person's pages leave out a spare copy that nobody has linked or written on, so most look as they did.

**Test.** `a_death_on_one_copy_of_a_guest_is_the_death_of_the_person_who_is_linked_to_the_other` and the three tests after it in `crates/lab/tests/desk/twins.rs`.

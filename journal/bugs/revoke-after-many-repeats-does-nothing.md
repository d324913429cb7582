# After 32 repeats, a revocation made no new ruling

Status: fixed

**How it showed.** A shelter revoked a phone 40 times, another reinstated it out of range, and the first revoked it again. Once
they had met, the phone was not revoked. It was found by an independent test of the last fixes.

**Cause.** Repeats stop drawing new forms of the ruling, so that they cannot use them all up.

**Fix.** A repeat that can draw no round puts a stamp, made of the time and a random number, in the notice of the ruling's first form. Each stamp is a form of its own, which
replaces the one before, so repeats take no more room. An annulment names the stamp that its device has heard of, and so covers no later one. A shelter that
has been restored, and is reminded of a stamp that it had forgotten, keeps the later of that one and its own. A shelter can now also rule on one device any number of times.

**Cost.** About 10 bytes in one notice. No format changes: an older program stores and passes on both the stamp and its annulment, but ignores them until it is upgraded.
A restored shelter whose clock has been set back can lose such a repeat to an annulment that it had forgotten.

**Test.** `a_revocation_outlasts_an_annulment_that_had_not_heard_of_it_however_often_it_was_made_before` and `a_restored_shelter_keeps_the_later_of_its_own_repeat_and_a_forgotten_one` in `crates/replica/src/rulings.rs`. Both fail without the fix.

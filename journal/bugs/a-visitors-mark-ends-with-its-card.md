# Accepting or discarding a visitor's card changed whom its mark covered

Status: fixed

**How it showed.** An independent tester, a model, handed in marked cards. After *Discard*, the kiosk gave the place of a guest whom a card in Arabic or with an initial had hidden. After either button it gave one whose age staff had guessed. *Discard* also marked a man for a woman's card.

**Cause.** There were three rules. A waiting card covered every like name, an accepted card's record was freed by age, and *Discard* marked likely names without regard to sex.

**Fix.** `card_covers` is the one rule: a like name, unless sex rules it out. It applies to a waiting card and to any entry that was made from one. *Discard* makes such an entry, with only the name and the sex, so it also covers whoever is entered later.

**Cost and limits.** A discarded request leaves a sighting with no status, whose mark staff must lift too. A namesake of another age is hidden until staff say *Not them*.

**Test.** `a_visitors_card_covers_the_same_people_while_it_waits_and_after_it_is_accepted_or_discarded` in `crates/cli/tests/cli/outlets.rs`.

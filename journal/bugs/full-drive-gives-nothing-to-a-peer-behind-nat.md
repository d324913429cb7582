# A shelter on a full drive hands nothing to a peer that it cannot dial

Status: open

**How it showed.** A laptop behind NAT listed a shelter as its peer. Once the shelter's drive was full, a sighting stayed there until room was freed, and the laptop's status named no failed link. It was found by an independent test of the operator's tools.

**Cause.** A device whose disk takes no writes hands over only on links that it has dialled, and on thin links. It refuses every other.

**Fix.** None has been tried. It could answer a shelter's dial with a handover, as it does on a thin link.

**Test.** `known_bug_a_full_shelter_hands_its_writes_to_a_shelter_that_it_cannot_dial` in `crates/replica/src/sync/handover.rs` is expected to fail.

# A shelter on a full drive hands nothing to a laptop behind NAT that is not a hub

Status: open, partly fixed

**How it showed.** A laptop behind NAT listed a shelter as its peer. Once the shelter's drive was full, a sighting stayed there until room was freed, and the laptop's status named no failed link. It was found by an independent test of the operator's tools.

**Cause.** A device whose disk took no writes sent no beacon, and handed over only on links that it had dialled, and on thin links.

**Fix.** Such a shelter now sends a beacon that says so. Elections and ordinary dials ignore that beacon, and a hub that lists the shelter as a peer dials it for a handover.
A laptop behind NAT that is not its camp's hub still gets nothing this way.

**Cost.** A beacon has one more byte. The listing hub repeats the handover about once a minute, which sends only the labels of what it already has.

**Test.** `a_full_shelter_hands_its_writes_to_a_shelter_that_it_cannot_dial` in `crates/replica/src/sync/handover.rs`. `known_bug_a_full_shelter_hands_its_writes_to_a_second_laptop_that_it_cannot_dial`, beside it, is expected to fail. In two runs on real processes, a hub behind NAT got the sighting of a shelter on a full ext4 drive.

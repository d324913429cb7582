# A vehicle, or a phone with no room, can be unable to read its own blind edit

Status: open, tried

**How it showed.** A review of the checker found it. A device that edits a record which it has no copy of may answer "unavailable here". The promise allows that only to a handheld, and only until it has had 2 minutes beside a shelter that has the record. The checker also allowed it to a vehicle, and applied the 2 minutes only to a device whose disk is under half full.

**Cause.** A vehicle keeps only the recent log, so it can lack a record just as a handheld can. A phone that is full of what it may not let go has no room for a large copy.

**Fix.** The checker now holds every device to the 2 minutes, however full it is, and [a parked vehicle asks for its copy](parked-vehicle-never-gets-a-copy.md). In 1,100 worlds with tiny disks, that stricter rule failed no world that the old one passed.
Two cases are left. The checker still excuses a vehicle that is away from any shelter: showing the lone edit would be an older version, so only refusing the write would meet the rule. And a record can grow beyond any room that a phone could keep for it. Refusing a responder's edit is worse than answering "unavailable here" with that edit listed.

**Test.** The stories `vehicle-on-the-road-cannot-read-its-edit` and `full-phone-has-no-room-for-what-it-edited` in `crates/lab/tests/stories/open`.

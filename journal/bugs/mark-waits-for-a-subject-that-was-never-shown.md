# A sighting's mark waits for a subject that its writer never showed

Status: open

**How it shows.** An early review of the journal listed it, and a story now repeats it. In a fleet of one laptop, one truck and a full phone, a sighting stays *saved* because its subject is on only two disks. Without the subject, it becomes lasting.

**Cause.** A sighting depends on its subject if its device had a copy, shown or not. A mark needs a write's past on three disks too.

**Fix.** None has been tried. Without that dependency, a device could show a sighting before the person whom it is about.

**Test.** The story `mark-waits-for-a-subject-that-was-never-shown` is expected to fail.

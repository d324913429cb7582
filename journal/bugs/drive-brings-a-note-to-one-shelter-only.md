# A note that came on a drive reached only the shelter that took the drive

Status: open, partly fixed

**How it showed.** After [the same bug with a walker](walker-carries-no-note-across-a-border.md), we put a drive in the walker's place. After 36 hours, the record's other shelters still lacked the note.

**Cause.** A drive brings the note's bundle. Another district's bundle does not spread, and a shelter made no addendum for its own district.

**Fix.** A shelter makes one for its own district too, if the bundle came from another.

**What is left.** A drive carries no addendum, and tells no route. So a note from a third district, whose bundle the drive's filler lacks, comes only when a shelter asks for it, two days after its summary.
The boxes on a drive are frozen, so addenda would need files of their own. Loading their texts singly would fit the format, but the taker could not pass those on as addenda.

**Cost.** Such texts are stored twice at that shelter, for 20 days.

**Test.** The story `drive-brings-a-note-to-one-shelter-only`. `open/drive-carries-no-note-from-a-third-district` is expected to fail.

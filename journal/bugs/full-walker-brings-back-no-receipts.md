# A full phone between two districts carries 1 MB of text, and then none

Status: fixed

**How it showed.** In an independent test, a phone of 700 KB was the only link between two districts. Of 350 texts, 139 never crossed, and 275 never became lasting.

**Cause.** Receipts come in weekly volumes. A member that is no keeper declined every further volume that spoke only of positions beyond its log. The full walker's log stood still, so after a week it took no more receipts.
It brought none home, and could release nothing that it carried in memory.

**Fix.** A walker takes every volume, as a keeper does.

**Cost.** Those volumes take room on the walker. This was not measured.

**Test.** The story `full-walker-carries-more-than-its-memory`.

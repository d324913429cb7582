# A large camp that was cut off for four days left writes unmarked

Status: open, not tried

**How it showed.** In an independent test, a camp of 75 phones with no laptop wrote more than one phone holds. 4,079 writes were never called lasting, and an edited record ended whole at one shelter.

**Cause.** Not traced. That test's scenario was not kept.

**Test.** None. Three stories of 75 phones of 4 MB, with 4,621 writes in four days and then two to four healings, keep every promise.

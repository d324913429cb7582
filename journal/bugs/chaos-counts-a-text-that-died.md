# The check of 44 real devices counted a text that had died with its writer

Status: not a bug in the run that was traced

**How it showed.** An independent test runs 44 devices on a patchy radio, and destroys a laptop and a phone together. In some runs a few records end whole at fewer than three shelters.

**Cause.** One failing run of `2162ba2` was traced. Its one such record, of 7,282 writes, was written by the laptop 0.6 seconds before the laptop was destroyed, and was never seen to be custodied. Its summary had left, and its text had not survived: drives filled afterwards at the camp's seven other phones and the four trucks did not have it. Three disks are due only after 2 minutes, but the test asked for the text of every record whose summary arrived.

**Cost and limits.** An earlier run with five such records was not traced.

**Test.** The story `summary-outlives-body` covers a summary that outlives its text.

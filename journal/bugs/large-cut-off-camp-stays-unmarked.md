# A large camp that was cut off for four days left writes unmarked

Status: fixed

**How it showed.** In an independent test, a camp of 75 phones with no laptop wrote more than one phone holds. 4,079 writes were never called lasting, and an edited record ended whole at one shelter.

**Cause.** Not traced. That test's scenario was not kept, and we have not made it happen again. Since then, [edits' text has come to cross a camp with no laptop](edits-stop-at-a-camp-with-no-laptop.md), which may or may not be related.

**Fix.** A later scenario with a camp of 16 showed the same symptoms, and [its six causes](../full-camps.md) are fixed, as is a seventh that was found later. That scenario now passes, with the one seed that was run. We cannot prove that they were the causes here. Since then, a camp of 79 phones of 16 MB that was cut off for three days ended with all 118,886 writes of its valley lasting.

**Test.** `mended/cut-off-camp-drains-through-three-trucks.story` fails without the fixes. `mended/large-camp-is-cut-off-for-four-days.story` has 75 phones. Both are in `crates/lab/tests/stories`.

# A shelter asks only once for the rest of a record

Status: fixed

**How it showed.** In an independent test of custody, a record had a text in each of two districts, and the road between them closed for 15 days. Ten days after
it opened, the record was whole at no shelter.

**Cause.** `Completion::review` forgot a record once it had asked for it, and the ask lapsed after 14 days. Records from before a division were never noted at all.

**Fix.** A shelter keeps each record in its queue until the record is whole. It asks for 256 at a time. One that has not come in 14 days goes to the back of the queue, so texts that are gone for good cannot take every turn.
Each shelter of a divided fleet also walks through its index once, 2 MB at a step. That finds the records from before the division, and those that an earlier release forgot.

**Cost.** A text that is gone for good is asked for for ever, at about 15 bytes in its asker's notice. The walk was not measured.

**Test.** `crates/lab/tests/stories/mended/edit-is-never-asked-for-again.story`, and `shelters_complete_a_record_of_which_they_have_no_note`.

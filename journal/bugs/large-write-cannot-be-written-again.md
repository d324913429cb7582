# A large held-back write could not be written again

Status: fixed

**How it showed.** An independent test of the core, on real processes, found that `held-back --write-again` refused a roster of 512 fields, a sighting of 65,500 bytes and an edit of 256 counts.

**Cause.** A stand-in's markers counted against the limits of one write.

**Fix.** One function, `check_size`, applies the limits to drafts and to received updates. It leaves the markers out, and allows twice as much with them. The decoder accepts such updates, which earlier releases would reject. The cost in speed was not measured.

**Test.** `a_held_back_edit_of_the_most_counts_is_written_again`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`.

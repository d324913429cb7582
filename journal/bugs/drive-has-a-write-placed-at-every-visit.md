# A phone gave a drive's old writes new positions at every visit

Status: fixed

**How it showed.** While tracing a harsh world, we saw a lone phone's log grow by a few entries at each visit of a drive, days after the last write. Each entry then went to every shelter.

**Cause.** A drive keeps the whole writes that it took from outboxes. A phone that had let go of such a write's text, because it was safe elsewhere, took it for a write that it lacked.

**Fix.** The inventory says that the text is left to others, if receipts show that for the segment which has the write. Below the floor, where that segment is no longer known, they must show it for the whole floor.

**Cost.** Each such write costs a walk through the log's list of segments. The time was not measured.

**Test.** `a_phone_does_not_place_again_a_drives_write_that_it_has_let_go_of`.

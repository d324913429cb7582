# A phone in a district with two shelters is never told that its writes are lasting

Status: open

**How it showed.** `hostile --districts --from 23 --seeds 1` breaks `Running`: seven writes of phone h6 are still called *custodied* at the end, and after 20 more days of healing too. No other clause breaks, so the writes do have their lasting copies.
The phone's camp has no laptop, its district has two shelters, and the other two are three borders away, over phones with 0.4 to 2 MB of disk.

**Cause.** It has not been traced. It first showed when [addenda](../addenda.md) and the changes to overloaded hubs came together, and each passes that world alone.
But with `seed 5` in that world's story, addenda alone break it in the same way. The code from before them passed with each of the seeds 1 to 6.
In that run only 18 addenda, of about 4 KB, crossed a link. The writes' bundles reached a third shelter at hour 286, and the phone last heard a receipt of the far shelters at hour 386.
So look first at what its hub does with those receipts, and at whether it awaits the write at the position that they cover.

**Test.** `worlds_that_once_stranded_a_write_at_a_border_heal`, which fails.

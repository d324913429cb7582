# Carrying on dropped a lost amount that the phone's own amount cancelled

Status: fixed

**How it showed.** In an independent test of carrying on, a laptop took 7 from a stock of 100, a phone added 7, and their camp drowned. After `carry-on`, the other shelter showed 107, with no dispute.

**Cause.** The lost amounts came to zero, so `LostSum::markers` wrote no sum. The phone's own amount then got a stand-in, which would have been taken off the sum had there been one.

**Fix.** A sum of zero is written too if it includes the phone's own edits. That costs one update for such a record, and one for each other lost writer; the bytes were not measured.

Writing every sum of zero was considered and not tried. Of sums that share an edit only the widest counts, so a needless zero could displace another phone's real sum.

**Test.** `a_lost_amount_that_the_phones_own_amount_cancels_is_written_again`, in `crates/lab/tests/lab/carrying_on/lost_history.rs`.

# Carrying on brought back a guest's earlier stay

Status: fixed

**How it showed.** In an independent test of carrying on, a guest left bed 3, was checked in to bed 2 by a phone, and left again, in a camp that then drowned. After that phone carried on, the other shelter had both beds in `left_as`.

**Cause.** The phone's own check-in was written again from its outbox, where it replaced only the lost check-out. So it stood beside bed 3, and the last check-out replaced both and kept both.

**Fix.** `LastCopy::edits_restoring_check_ins` also writes a check-in again if it stands beside an earlier stay, and replaces that stay. That costs one more update for such a guest.

**Test.** `a_guests_earlier_stay_does_not_come_back`, in `crates/lab/tests/lab/carrying_on/lost_history.rs`.

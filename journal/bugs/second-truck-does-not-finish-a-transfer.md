# When one truck left in the middle of a transfer, a second with the same text did not finish it

Status: fixed

**How it showed.** An independent check of the promises, on real processes. Two trucks brought a shelter the same 200 texts, and the first drove off. After 85 seconds beside the second, 145 records were still partial, and the driver was shown no backlog.

**Cause.** A device declines a load that another peer is sending, and a peer offers nothing twice. If the load then did not come, it waited for a new contact, or for up to half an hour.

**Fix.** The device notes what it has declined for that reason. Once nothing is on its way from any peer that is still heard, it invites fresh offers if it lacks any of those (`review_left_to_others`, in `exchange/bodies.rs`). The same case now has every record whole.

**Cost.** One more list of offers after a broken transfer. The second truck still shows no backlog for what the first is sending.

**Test.** `first-of-two-trucks-leaves` and `first-of-two-trucks-stalls`, in `crates/lab/tests/stories/mended`, fail without the fix.

# A posted phone's write is placed and published again

Status: fixed

**How it showed.** In a simulated province, [3% of writes got a further position](../repeats.md). An independent tester, a model, then showed that a later name waits behind those repeats: a short pass that follows 1,000 of them does not carry it.

**Cause.** Receipts stay in their district, so a phone's new hub knew of no holder for its writes, and asked for each one that was not yet lasting.

**Fix.** The hub [leaves those writes at their positions](../one-position-for-a-write.md), and sends for the receipts. It asks for a custodied write only if they have not come in four days, or in two if its log still lacks the write.

**Cost.** If the old camp is destroyed before a backlog's segment leaves, the writer has the only copies for two days, and its later writes are held back meanwhile. Declaring that camp's hub lost ends the wait.
A few writes that are only saved still get a second position at once, since that is the quickest way to custody.

**Test.** `a_posted_phones_custodied_write_is_placed_only_once`, and in `crates/lab/tests/stories/editions`: `crowd-repeats-go-before-a-new-name`, `receipts-follow-a-posted-phone`, `old-camp-is-lost-before-its-segment-leaves` and `old-camp-is-lost-after-its-core-has-left`.

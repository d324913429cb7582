# Phones and vehicles drop fetched texts and logged editions without receipts

Status: open

**How it showed.** Listing the grounds for [the one rule for drops](../one-rule-for-drops.md) left two that prove no custody. No run has shown a loss from them.

**Cause.** A fetched or pushed text comes without its position, and a text from another district has receipts that never leave that district. No receipt speaks of an edition.
No device counts on such a copy, so it matters only if all the pledged copies are lost while it exists.

**Fix.** Only in part. A text that is still asked for [is dropped only with a proof of custody](../relayed-answers.md). One that nobody asks for any more goes without, since no later word would reach a relay that took it before it was custodied.

**Cost.** None.

**Test.** `known_bug_a_vehicle_keeps_a_fetched_text_until_it_is_custodied`.

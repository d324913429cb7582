# Phones and vehicles drop fetched texts and logged editions without receipts

Status: open, partly fixed

**How it showed.** Listing the grounds for [the one rule for drops](../one-rule-for-drops.md) left two that prove no custody. No run has shown a loss from them.

**Cause.** A fetched or pushed text comes without its position, and a text from another district has receipts that never leave that district. No receipt speaks of an edition.
No device counts on such a copy, so it matters only if all the pledged copies are lost while it exists.

**Fix.** Only in part. A text that is still asked for [is dropped only with a proof of custody](../relayed-answers.md). A vehicle now also keeps a fetched text that nobody asks for any more, unless it has such a proof, for as long as 40% of its disk is free. Phones already kept theirs until room was short.

**What is left.** Once room is short such a text goes without a proof, and so does a pushed text. Keeping them would be for ever: the ask is down, so no holder offers the text again with a proof, and another district's receipts never come.
In `valley-100 --faults`, pushed texts are 184 MB of the passes, against 512 MB for a drone's whole disk and 64 MB for a phone's. A remedy needs a way to ask for the receipts of single texts, which has not been built.

**Cost.** A vehicle keeps the texts that its own crew has fetched, and any that it relayed before they were custodied, while it has room.

**Test.** `a_vehicle_that_has_room_keeps_a_fetched_text_until_it_is_custodied`, and `known_bug_a_vehicle_that_is_short_of_room_keeps_a_fetched_text_until_it_is_custodied`, which is expected to fail.

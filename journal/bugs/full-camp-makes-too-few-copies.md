# In a full camp, a new write gets too few copies while spare ones have the room

Status: open, partly fixed

**How it showed.** In a cut-off camp of four phones of 1 MB, a sighting's text stayed on one disk, and was lost with its phone. Well before that, new writes got no third copy, though every phone had a third of its disk free.

**Cause.** We logged each phone's tables as the camp filled, and found five causes.

1. Keepers stored every body twice. A hub seals as soon as an entry takes it over its limit, before the keepers have that entry. Each keeper then wrapped the entries that it had, and also took the hub's bundle, which was one entry longer.
2. Nothing was evicted for a second copy: neither fetched texts, nor bundles that were safe elsewhere.
3. A write that nobody could pledge was never offered to a third device.
4. Each new hub took a further copy of every write that had only a second one. With under a fifth of its disk free it took no text, even if it was the writer's only neighbour.
5. Second copies left 12% of a disk free, and summaries 16%, even where the phone's own writes had long since had the room that is kept for them.

**Fix.** A bundle replaces those within it. A member evicts what it may for a second copy, but [not its index](second-copy-erases-a-keepers-names.md). A fresh write gets an unpledged third copy, in the room that the log would use for other camps' news.
A writer remembers who has its second copy, and that device is asked first. The hub takes a text that no member can. Second copies stop at 8% free, and their summaries at 6%, but never in room that own writes have yet to use.

The first four changes took the camp from about 50 rounds of writes on three pledged disks to about 62, and the story still failed. It passes with the fifth.

**What is still so.** That story is at the edge of what four such phones can hold: it passes with two of five other seeds. Each earlier text is in three holds and also, uncompressed, in its writer's outbox. Neither copy may go before custody.
Making only two pledged copies would need a camp with one keeper, on which the rule for what a phone may be shown depends. It would put off the end by about a third, and a finite camp must still fill.

**Cost.** A phone whose own writes have taken over a fifth of its disk can refuse further ones 4% of its disk sooner. The room that it keeps for second copies of summaries falls from 4% to 2%. A fresh write in a full camp crosses the radio up to twice more. The protocol has two more messages.

**Test.** The story `full-camp-makes-no-second-copy`, and `custody/copies/full_camp_tests.rs`. The story `fourth-copies-leave-no-room-for-a-second` is expected to fail.

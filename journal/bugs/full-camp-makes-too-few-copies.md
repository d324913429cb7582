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

**A burst got no copies with a third of every disk free.** On phones of 64 MB, a hub wrote 10 MB and then 20 short sightings, and was lost two minutes later. None of the 20 survived. We had blamed the reserve for own writes, but there were two other causes.

1. A burst of over 4 MB is left to the log, and each of its writes waited 30 seconds for a log that no neighbour had room to follow. The window holds one long text, so about four were copied in two minutes. A writer now stops waiting once its hub has found too few holders, until a write gets its copies again. A laptop goes on waiting. When it did not, its import filled every phone with second copies, and `sightings_survive_when_the_import_has_filled_every_phone` lost all nine sightings. A phone's own import may still do that.
2. Long texts used up the room, and left none for short ones. A second copy of a text now leaves room for 64 more of its size, up to 2% of the disk. That replaces the fixed 4% for summaries, and the cap on their share.

`status` counts the writes that no other disk has (`only_here`). The reply to a write cannot say so, since it is given before any neighbour is asked.

We also cut the reserve that second copies leave on a quiet phone from 22% to 16%. The story `full-keeper-lacks-one-slice` then broke `OwnRoom`: a phone of 863 KB refused a write after 43 KB of its own. `wiped-laptops-writes-stay-saved` failed too. Both pass at 22%, which we kept. With compression we tried 18%, so that second copies would go on until a fifth of the disk was free, and the same two stories failed. A smaller reserve needs a smaller promise than a sixteenth of the disk.

**What is still so.** That story is at the edge of what four such phones can hold: it passes with two of five other seeds. Each earlier text is in three holds and also, uncompressed, in its writer's outbox. Neither copy may go before custody.
Making only two pledged copies would need a camp with one keeper, on which the rule for what a phone may be shown depends. It would put off the end by about a third, and a finite camp must still fill.

A phone now compresses the texts in its outbox before it refuses a second copy or a write of its own. With 90 rounds the text then survives with all of six seeds, where it did with two. With 105 rounds it survives with none. An earlier trial, which gave each phone more disk instead, also showed that this only moves the edge.

| rounds | disk | seeds of 1 to 3 in which the text survives | in which the name does |
| --- | --- | --- | --- |
| 70 or 80 | 1 MB | 3 | 3 |
| 90 | 1 MB | 1 | 2 |
| 90 | 1.09 MB | 3 | 3 |
| 110 | 1.09 MB | 0 | 0 |

**Cost.** A phone whose own writes have taken over a fifth of its disk can refuse further ones 4% of its disk sooner. The room that it keeps for second copies of summaries falls from 4% to 2%. A fresh write in a full camp crosses the radio up to twice more. The protocol has two more messages.

**Test.** The stories `full-camp-makes-no-second-copy` and `burst-in-a-full-camp-gets-second-copies`, and `custody/copies/full_camp_tests.rs`. The story `fourth-copies-leave-no-room-for-a-second` passes with compression.

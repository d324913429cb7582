# A hub whose keepers were full answered no search

Status: fixed

**How it showed.** An independent tester, a model, watched a camp of 40 full phones for 140 s. Each search waited 3 s, and then covered only the phone that asked.

**Cause.** A handheld hub shows its members nothing that would be lost with it alone. It counted only logs and receipts as other copies. Once it had placed more than any keeper could take, it held back every answer until a vehicle came.

**Fix.** A member's write is also in that member's outbox, and would be handed to the hub's successor. So the hub shows its own stream as far as the first write of its own that no other disk has.

**Cost.** If such a hub is lost, its members' caches are ahead of every log until the writes have been placed again and the caches have gone back. A hub that has placed a write of its own for which no neighbour has room still holds back its answers, since showing that write could strand the members' later ones.

**Test.** The story `full-keepers-hold-back-every-search`.

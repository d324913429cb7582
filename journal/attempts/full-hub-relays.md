# A full hub passes on what it cannot keep

[The patch](full-hub-relays.patch) is against `a7fc8315`.
News stops at a full phone that is the only link between two districts. This patch compiles, but has never been run. Its causes come from reading the code.

1. A need records whether it comes from across a border (the top bit of its hop byte, so rows and messages keep their shape; an older device would not forward such a need). It has the peer's true vector, and is served editions, pre-division segments and overdue ones. Before, it was credited with home streams, so undeliverable segments used up its share.
2. Equal needs are merged, and more than four draw lots. Before, those with least in transit went first, so four that no source could serve could shut out the rest.
3. Any full device on a route of a divided fleet counts as stalled, whatever its size.
4. `Backlog` times the wait to pass over from the first refusal until the hub has caught up with that source, or has ample room. It is saved, and also covers drives. Risk: a busy hub gets holes sooner, in one district too.
5. A segment that is refused or passed over goes straight into transit if another peer needs it next.
6. A vehicle declines a bundle that is offered for custody and that its receipts show to be spread, and sends those receipts ahead of summaries.

To do: play the four stories and their controls, the `editions` and `mended` stories, and `hostile --districts`, with and without `--tiny-disks`. Add a unit test for 2. A small border carrier that is itself stalled still uses the credited vector.

## `fork --untidy --seed 73`, measured at c3f2551 (sim, 4 threads, 2,034 s under load)
Reproduced, not traced: 95 of 300 probes never opened; of 62,161 bodies, 2,994 never left their camp and 12,821 never reached three shelters.
There were 0 refused carries and every probe was found (p50 85.5 h), so full phones do not appear to be the cause, and this patch is unlikely to mend it.
2,917 contacts moved 922.6 MB: bodies 283.2 (30.7%), receipts 270.5 (29.3%), summaries 179.3 (19.4%), bookkeeping 133.4 (14.4%), pushed 32.4.
Receipts and bookkeeping together took more than bodies, which is the first lead. Whether the passes have room for every text is still not shown. basin was not run.

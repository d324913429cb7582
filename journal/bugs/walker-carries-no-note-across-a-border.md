# No note or pushed text travelled with a walker

Status: fixed

**How it showed.** A walking phone was the only link between two districts. It carried the summary of a note, and never its text. The find is from a run traced by an independent tester, a model.

**Cause.** Delays were told only on links between hubs and vehicles, and a walker joins each camp as a member. So no hub learnt a way through it. The hub instead filled it with addenda for the district that it was already in. A phone also forgot its routes whenever it changed district.

**Fix.** A phone [works out that it walks a round](../walkers-as-vehicles.md), keeps its routes, and exchanges delays with each of its hubs. A member is given addenda for its own district only if it is nearer to some camp.

**Cost.** A walker writes one small row at each change of camp, and each of its hubs tells it up to 2 KB of delays every six hours. Its first two trips carry no addendum.

**Test.** The stories `walker-carries-no-note-across-a-border`, `note-finds-no-route-beyond-a-walker` and `walker-carries-no-pushed-text`.

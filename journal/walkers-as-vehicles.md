# Letting a walker do what a vehicle does

A porter's phone joins each camp as a member. Routes and delays were told only between hubs and vehicles, so no ask, addendum or pushed text was routed through it. A fetch across such a border [took 116 hours instead of 19](bugs/fetch-finds-no-route-beyond-a-walker.md), and [notes did not cross](bugs/walker-carries-no-note-across-a-border.md).

## Who counts as a walker

A false route is worse than none. It draws a district's addenda to a dead end, and takes weeks to age out. These were weighed by reading the code, and only the last was built.

| rule | why it was or was not chosen |
| --- | --- |
| Any member whose scores show another camp, which is how a hub picks keepers | Every posted phone and every former hub qualifies. A former hub's delays are as good as its successor's, so it would also take the first hand-overs of pushed texts |
| A phone that the hub has met twice, an hour apart, which is how it vets a phone that is its own hub | A posted member tells its delays again every six hours, and at every new link. The hub cannot tell that from a return |
| **A phone that has made the same trip twice** | Only the phone knows this. One that is posted and later goes home has made two different trips |

The rule is in `bodies/push/walks.rs`. It costs the first two trips, which carry summaries and bundles as before. An ask goes to the whole fleet meanwhile, since no route is known.

## What follows

- The walker tells its delays, and its hub answers with its own. So a hub needs no rule of its own, and no message is new.
- The walker keeps its routes when it changes district, and is itself the way back.
- Pushed texts cross between a walker and its hub only towards their camp. A vehicle also takes copies that merely might help, but a phone has no room for those.
- A walker that has rested for two days, or two of its rounds, tells an empty table. Its hub then forgets the routes through it.

## Thin links, a headquarters and drives

Once an unknown route meant the whole fleet, every summary that came over a link ahead of the vehicles would have led to a flooded ask. So those links tell routes too. Their chains are always the freshest, and would replace the roads, though a link may fail at any moment. They therefore count as ten days old.

A drive tells no route. It carries every ask, answer and bundle that its filler has.

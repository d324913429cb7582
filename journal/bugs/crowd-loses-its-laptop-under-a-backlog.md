# A camp of 200 that loses its laptop under a backlog takes many minutes to recover

Status: open

**How it showed.** Two hundred phones that all hear each other came back with 15,000 sightings. The laptop was wiped when it had half of them, and started again 20 seconds
later. The writes were not all custodied 330 seconds after the return. Each process had about a fifth of a core, as a real phone might. Phones that list only the laptop were
custodied in 86 seconds.

**Causes.** Each change of hubs sends the whole camp through [the queue for joining](../phones-that-return-together.md), which takes up to 75 seconds. Here the hub changes at least
twice: to a keeper, and back to the laptop. A phone that is the hub of 200 is also slow. Two further causes were seen, and [have been worked on](../camps-under-a-backlog.md):
that phone decoded its log for each round of members, and the laptop stepped down again while it was catching up.

We also suspect the relay. A hub offers bundles to its keepers only every 10 seconds, and the relay steps in after 10. With between 1 and 4 MB of fresh writes, it then pauses the log.

**Test.** None yet. The simulator charges nothing for computing.

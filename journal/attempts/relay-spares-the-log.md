# A relay that leaves a crowd's keepers some room

[The patch](relay-spares-the-log.patch) is for [a crowd that loses its laptop](../bugs/crowd-loses-its-laptop-under-a-backlog.md). It has three rules.

1. Light writes count four times towards a camp's burst, so 1 MB of them is left to the log.
2. Writes that are not urgent get a window of only 4 KB towards a keeper that is catching up.
3. A crowd's keepers are offered bundles every 2 seconds, and not every 10.

It was played in the simulator, with 200 phones, 40,000 writes and a laptop that is wiped for 20 seconds. All three rules together cut 200 seconds to 160. After the fix to the hub's
reviews, the first rule alone, applied only among more than `CROWD` writers, cut 170 to 130. With 15,000 writes the three gained nothing.

It was not taken, because the first rule changes which writes the relay answers for within 2 minutes, and no crowd has been held against the checker with it. Hostile worlds have
at most eight devices in a camp. The patch has two trivial conflicts, over the imports and constants beside `CROWD`.

# A relay that leaves a crowd's keepers some room

[The patch](relay-spares-the-log.patch) is for [a crowd that loses its laptop](../bugs/crowd-loses-its-laptop-under-a-backlog.md). **It has been neither compiled nor run.**
It was written before `CROWD`, which should replace its `is_crowd`.

- Writes that are not urgent get a window of only 4 KB towards a keeper that is catching up.
- Light writes count four times towards a camp's burst, so 1 MB of them is left to the log.
- A crowd's keepers are offered bundles every 2 seconds, and not every 10.

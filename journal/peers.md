# Putting other stores in lockstep

**The problem.** dtn7 and PouchDB run in real time, on real sockets. The lab skips from one event to the next, and must
know when a device has done all that it can. A week of `creek` in real time, for each of twenty loads, was not an option.

**What we did.** The adapter relays the process's TCP bytes over the lab's links, and takes a step to be over when the
kernel says that every one of the process's threads is asleep. On loopback a write wakes its reader before it returns,
so that is sound, except for timers. Node sleeps on short timers in mid-replication, so it is given 3 ms to wake, and
any device that did something is looked at again 20 ms of scenario time later. At light load both stores score 1.000
against the physical limit, which is the check that the adapter holds neither back.

**dtn7's janitor** is the only thing that forwards stored bundles to a new peer, and it runs on a timer. A short timer
would keep the process busy for ever, and a long one would waste the pass. So a preloaded `clock_gettime` puts its clock
forward as a contact begins. That favours dtn7: by default it would wait up to 10 of the pass's 30 seconds.

**A mistake that flattered us.** In the first sweep, PouchDB spent 2.8 MB on a contact with nothing new, and 9,600 bytes
an update. The fault was ours: it files checkpoints under the server's uuid, the minimal server gave none, and so it
fell back on an address that the adapter changed at every contact. With a uuid it spends 4 KB and 4,000 bytes. All of
its runs were made again. A peer's bad figure is a reason to look at the adapter first.

The results are in [docs/peers.md](../docs/peers.md).

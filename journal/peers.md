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

## The repeat for 0.3.0

We ran both peers again at 6,000 updates a day, and PouchDB at 24,000. Their rows were the same as below, to the byte. In two sets of 20 kills, dtn7 lost 19 writes and then 17, where it had lost 20. The other two lost none.
dtn7's runs at 24,000 and 27,000 were stopped after 80 and 50 minutes on an overloaded computer, and the higher loads were not run.

Floodline finds as fast as at `43e5b8c`, but takes a third more bytes. That rise came before 0.2.0, and texts that are pushed ahead account for 236 bytes of it at 6,000 a day. Every p95 below was 1.000 of the limit.

| bytes an update, and of the last contacts | `c3f2551`, three runs | `11d7417a`, three runs | `11d7417a`, on an overloaded computer |
| --- | --- | --- | --- |
| 6,000 a day | 1,501, 1,501, 1,500; 737, 666, 666 | 1,480, 1,481, 1,480; 688, 763, 688 | 1,484; 1,402 |
| 24,000 a day | In `sim`, 1,388; 662 | In `sim`, 1,363; 688 | 1,383; 1,628 |

The first two columns ran in turn on an idle computer. There, `sim` at 100,000 and 300,000 a day reached a time limit of 80 s at both commits, and so did real processes at 24,000. We did not trace why the last contacts differ between runs.

At 24,000 a day and `43e5b8c`, a contact took 12 bytes for each update that it brought as news, bodies apart, against 590 for dtn7 and 403 for PouchDB.

## Every run

One run at each load, with seed 1 and up to 100 probes. The last column is the median of the last ten contacts. For a
peer, 2 bytes of it are the adapter's beacons.

Floodline is at 43e5b8c unless its row says otherwise, and so are the kills of all three. The peers were driven by
earlier commits of the lab: PouchDB by 245633a, and dtn7 by c0382c0 before it was rebased, or by 092fb42 at 27,000 and
30,000. Both were run again at 3,000 a day by 43e5b8c, and gave the same rows.

| result | updates a day | p50 | p95 | p95 over the limit | never | bytes an update | last contacts, bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| dtn7-3000 | 2,930 | 15.2 h | 29.7 h | 1.000 | 0 | 6,010 | 2 |
| dtn7-6000 | 6,048 | 15.2 h | 32.7 h | 1.000 | 0 | 5,911 | 2 |
| dtn7-9000 | 8,876 | 14.8 h | 30.6 h | 1.000 | 0 | 5,903 | 2 |
| dtn7-12000 | 11,985 | 15.5 h | 29.6 h | 1.000 | 0 | 5,887 | 2 |
| dtn7-15000 | 14,852 | 15.0 h | 29.2 h | 1.000 | 0 | 5,908 | 2 |
| dtn7-18000 | 18,010 | 16.1 h | 29.7 h | 1.000 | 0 | 5,882 | 2 |
| dtn7-24000 | 23,800 | 17.0 h | 33.1 h | 1.018 | 0 | 5,900 | 2 |
| dtn7-27000 | 26,865 | 18.4 h | 32.0 h | 1.074 | 0 | 5,908 | 2 |
| dtn7-30000 | 29,938 | 17.6 h | 34.7 h | 1.178 | 0 | 5,900 | 2 |
| dtn7-36000 | 35,784 | 19.1 h | 40.0 h | 1.253 | 0 | 5,895 | 2 |
| dtn7-50000 | 49,814 | 26.4 h | 52.0 h | 1.697 | 0 | 5,843 | 2 |
| floodline-1500 | 1,509 | 15.4 h | 29.9 h | 1.000 | 0 | 1,501 | 501 |
| floodline-3000 | 2,930 | 15.2 h | 29.7 h | 1.000 | 0 | 1,298 | 501 |
| floodline-6000 | 6,048 | 15.2 h | 32.7 h | 1.000 | 0 | 1,125 | 501 |
| floodline-12000 | 11,985 | 15.5 h | 29.6 h | 1.000 | 0 | 1,035 | 501 |
| floodline-24000 | 23,800 | 16.2 h | 32.5 h | 1.000 | 0 | 1,008 | 501 |
| floodline-100000 | 99,948 | 16.9 h | 31.4 h | 1.000 | 0 | 976 | 501 |
| floodline-300000, in `sim` | 300,629 | 16.8 h | 32.7 h | 1.000 | 0 | 880 | 501 |
| floodline-300000, at 092fb42 | 300,629 | 16.8 h | 32.7 h | 1.000 | 0 | 802 | 764 |
| floodline-450000, at 092fb42 | 449,118 | 16.3 h | 56.4 h | 1.865 | 0 | 801 | 1,748 |
| pouchdb-3000 | 2,930 | 15.2 h | 29.7 h | 1.000 | 0 | 4,303 | 4,008 |
| pouchdb-6000 | 6,048 | 15.2 h | 32.7 h | 1.000 | 0 | 4,116 | 4,018 |
| pouchdb-12000 | 11,985 | 15.5 h | 29.6 h | 1.000 | 0 | 4,044 | 4,018 |
| pouchdb-18000 | 18,010 | 16.1 h | 29.7 h | 1.000 | 0 | 4,021 | 4,018 |
| pouchdb-24000 | 23,800 | 16.2 h | 32.5 h | 1.000 | 0 | 4,025 | 4,018 |
| pouchdb-27000 | 26,865 | 16.3 h | 29.8 h | 1.000 | 0 | 4,037 | 4,018 |
| pouchdb-30000 | 29,938 | 15.8 h | 30.6 h | 1.038 | 0 | 4,027 | 4,018 |
| pouchdb-36000 | 35,784 | 16.3 h | 33.8 h | 1.059 | 0 | 4,032 | 4,018 |
| pouchdb-43000 | 42,906 | 18.6 h | 35.7 h | 1.160 | 0 | 4,053 | 4,018 |
| pouchdb-50000 | 49,814 | 18.9 h | 39.4 h | 1.287 | 0 | 4,028 | 4,018 |
| pouchdb-60000 | 59,700 | 25.5 h | 44.3 h | 1.572 | 0 | 4,023 | 4,028 |

`creek` shares its load among only 25 handhelds, and it is their 64 MB that Floodline runs out of. At 092fb42 and
300,000 a day the shelters kept up, but in the camp with no laptop 25 of 77 sightings were never found. At 450,000,
71 of 83 were not, and 2,538 writes were refused because their devices were full. At 43e5b8c, in `sim` at 300,000, all
77 were found, with a p95 ratio of 1.001, and no write was refused, though 12,317 carries were.

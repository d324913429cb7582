# A phone's memory

## The problem

A lone phone with 100,000 writes of its own [used 140 MB](bugs/phones-memory-grows-with-its-writes.md). The target is 64 MB, and the aim is 32.

We made 100,000 sightings of four short fields through the API of one phone of 64 MB, restarted it, and ran heaptrack on that start. Its log had room to place 63,677 of them.

| at the heap's peak of 85 MB | MB |
| --- | --- |
| The outbox's entry for each write | 33 |
| The queue of writes that need copies | 16 |
| The 36,000 updates that the cache lacked, decoded | 16 |
| The lists of records in its subscription to itself | 10 |

A B-tree that is filled in order is only about half full, and an entry of the outbox took 160 bytes, though its numbers fit in about 35.

## Options

| | outcome |
| --- | --- |
| Read each entry from the disk when it is needed | Not built. The status and each change of hubs walk the whole outbox, and would read every row |
| Make the entries smaller, and the trees full | Not built. By our sums it left about 39 MB of heap before any search |
| **Encode the runs of entries that have not changed lately (chosen)** | `PackedMap` keeps 64 runs of 32 entries plain, so an outbox of up to 2,048 writes never encodes anything |

Three smaller changes went with it. The updates that the cache lacks are kept encoded. What writes depend on is merged for each 64 of them. A list of names keeps its text in one string.

## Figures

These are one run each, on the same data folder and a busy computer. About 30 MB of each resident size is the program's own file, which the kernel can drop.

| after | resident before | resident now | not from a file, before | now |
| --- | --- | --- | --- | --- |
| A start | 116 MB | 62 MB | 85 MB | 30 MB |
| A search | 132 MB | 71 MB | 101 MB | 39 MB |
| A list | 144 MB | 71 MB | 112 MB | 39 MB |
| The peak | 156 MB | 73 MB | | |

The new program ran under `prlimit --data` of 64 MiB. By the difference between rows, the list of names fell from 15 MB to 7, and a list's scratch space from 11 MB to nothing. The changes to the outbox were not measured apart.

**What it cost.** The start, a status, two searches and a list took 3.8 s of processor, against 2.5 s. Much of that is a walk of the whole outbox after the start. We first decoded a run for each look-up, and that took 4.3 s.

## What stands in the way

At the new peak of 45 MB, the list of names has 11 (some of it never touched), the updates that the cache lacks have 6, the ledger of awaited writes has 5, and the packed tables have about 8. Each still grows with what the disk holds. A bound that does not would need the phone's own names in an index on the disk, and the outbox's tables there too.

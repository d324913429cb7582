# The log: streams of hubs, sealed into slices

## The problem

Whatever goes everywhere may cost about 20 bytes an update, all in, or passes fill up and news queues. Inside that we
must carry the update, prove who wrote it, and keep causal order across all records. A contact must cost what is new,
and survive a cut at any byte.

## What names a device's knowledge

| option | cost | why not |
| --- | --- | --- |
| A vector of writers, with slices cut afresh for each peer (the starting design) | 8 KB a vector, both ways, at every contact. Every hop decodes, sorts and recompresses | A slice must end where every writer in it has a signature *and* be closed under dependency. Writers in one camp read each other all the time, so such points are rare unless someone makes them |
| Dependencies on each update | At least a writer and a sequence number, about 4 bytes, and usually several | A fifth of the budget or more |
| Immutable slices, numbered by whoever seals them | A vector of about 50 entries | Until it is sealed, an update has no name in that vector. A member's view would be a vector of slices *plus* a vector of loose writers, and so would each receipt |
| **A hub numbers each update as it takes it in** | The same 50 entries | Chosen |

These were weighed on paper, and only the last was built. Once a hub gives every update a *place*, one small vector names
everything: what a log has, what a pocket is exact as of, what a receipt covers, what a session has seen.
Sealing becomes packaging, which changes no names, so any keeper can seal for a hub that has died.

Dependencies cost almost nothing: an entry lists the hub's frontier only when news has come since the last entry, which
is once a pass.

**The price** is that one update can get two places, when a writer is unsure whether a lost hub took it. Logs therefore
keep a second vector, of writers, only to notice repeats. A handheld [forgets the old ones](forgetting.md). We expected repeats to be a
nuisance, and they turned out to be the repair mechanism: a writer whose body has gone from every holder just hands it in again.

**A trap that we nearly built.** If a slice could contain a change of dependencies, two hubs that had exchanged loose
entries could each seal a slice that needs the middle of the other's. So a slice ends wherever the frontier changes.

## How a slice is encoded

Measured on 488,529 updates in 870 slices, as the hubs of `valley` sealed them (4,100 devices, seed 5, the first 14
hours, which are the quiet ones and so give the smallest slices). Bytes an update:

| encoding | bytes |
| --- | --- |
| Rows (postcard) | 60.4 |
| Rows, zstd level 17 | 20.2 |
| Columns, sorted by writer | 12.0 |
| **Columns, in the hub's order** | **11.7** |
| and on top of any of those: writers' signatures | 6.3 |
| and the hub's signature, span and dependencies | 0.2 |

The count of updates is of seals, and three keepers seal each slice. We guessed that sorting by writer would win, as it
makes the writer column free. It does not: what it saves there it loses in the time column. The hub's order also lets a slice be
applied front to back, and verified against one chain.

The columns come from cutting each value's *text* into a template and its numbers and words (`record/template.rs`). No
field name or language is built in, and there is no trained dictionary.

Each run of one writer carries the chain hash that it starts from, 16 of its 80 bytes ([now 12](#the-last-half-byte)). Without it a device would need every
writer's chain head to verify anything. With it a slice proves itself, so a vehicle or a new keeper needs no history.

Signatures are now a third of the cost. Half-aggregation would save about 2.5 bytes an update, but no well-kept
crate does it, and the time to find is already at the limit.

## The last half byte

`valley` seed 1 came to cost 20.03 bytes an update, against a target of 20. We took apart 192 slices of another seed (254,610 updates), expecting slack in the columns:

| column | bytes an update | its entropy, taking each byte alone |
| --- | --- | --- |
| Words, where they are first spelt out | 3.08 | 3.68 |
| Bodies' digests | 2.03 | 2.01 |
| Numbers, and words that have been seen | 1.75 | 1.51 |
| Writers: the author, and each one's device and incarnation | 1.46 | 1.36 |
| The record, and ids that are named | 1.60 | 1.39 |
| The time | 0.64 | 0.58 |
| Shapes and templates | 0.47 | 0.41 |

An arithmetic coder would get half a byte or so, and be our own code on a shelter's busiest path. Guessing each column from the others would only learn the benchmark's generator.

| the 16 bytes that each run starts from | outcome |
| --- | --- |
| Cut every chain to 12 bytes | Rejected. With 2⁴⁸ hashes a writer could make two slices under one hub's signature |
| **Cut only what a writer's next update is chained to (chosen)** | A forger faces 96 bits, as for a body. Heads are still signed whole, by writer and hub |

That took 2.1% off the summaries' bytes, on the first 19 hours of `valley --seed 7 --records 200000`.

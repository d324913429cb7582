# Mending a store in place

## The problem

Any damage, even one bit, made a device copy its irreplaceable rows to a new store and work out the rest again. [The second checker](promises-again.md) found three costs:

- The writer forgot the stages of 1,375 of its 1,376 earlier writes.
- A lost disk block took a write along with [its parity](only-copies.md), for 22 of 34 blocks, and the later writes were stranded.
- A full handheld that was alone had no room to place its writes again, so it showed none of its 410 records.

They have one cause: a little damage threw away a lot that was sound.

## The options

| option | why not |
| --- | --- |
| Keep more tables in a repair | They must agree with each other, and a repair cannot tell which rows it lacks. A pocket with one row of its journal missing shows an older version |
| Pages of 4 KB, so that a block is never shared | A block can still be a root, or the page that has the keys of both a write and its parity. And a full device gives up its writes' parity |
| The writes' parity in a file of its own | It needs a second sync and an order between two files. It saves the writes, and nothing else |
| **Parity for the file's pages, in blocks of their own** | Chosen. The store comes back byte for byte, so no other part of the device has to know |

## How it works

A small store's pages are dealt into 15 stripes (`store/src/stripes.rs`). Their XORs take 16 KB, in four whole blocks near the start of `store.db`. To SQLite those are one long value, so
the file is still an ordinary database, and the parity is inside the cap and goes with any copy. The layer under SQLite reads each page before it replaces it, and writes the parity before each sync of the
database. That is for each folding of the log, and not for each commit.

Page checksums say which pages are gone, and a stripe gives back any one. A single flipped bit needs no parity, so it is put back in a large store too.
The whole store is then verified, and only if that fails is it repaired as before.

**A power cut can leave parity and pages out of step.** A rebuilt page's own checksum would not show that, because CRC-32 is linear: the XOR of three sound pages is sound. So each stripe keeps a
hash of its pages' sums, which the rebuilt page must complete. A start reads a small store through anyway, and puts the parity back in step. A large store is not read through, which is why it has none.

**A repair that does start again** now keeps the list of settled writes (`member/settled.rs`). A write that is missing from the outbox and from that list is denied, and never called lasting.

## A kill in the middle of a folding

The second checker killed a handheld as it wrote, took a block, and often killed it again as it started. 4 of 786 blocks were then not mended: some pages had been replaced, and their parity had not.
That was done by hand, and has no command. `crates/store/tests/battering.rs` does the same to a store that folds its log every few commits, so that far more kills fall there.

| option | outcome |
| --- | --- |
| Mend before a start folds the log | Built, but it covers only kills at a start. A running device folds too |
| Write the new parity first | Rejected unbuilt. SQLite hands over one page at a time, so a whole folding would have to be held in memory |
| **Before a folding, sync the parity of just the pages that the log does not have** | Chosen. Those do not change, and the log can give the others again. It costs a sync for each folding, which on a handheld is once in a megabyte of log |

Nothing says which kind of parity the file has. Mending tries both, and the fingerprints say which fits.

## The log

The newest commits are only in the write-ahead log, and SQLite drops all that follows a bad frame. If a power cut had also taken the unsynced mark, nobody even noticed.

| option | why not |
| --- | --- |
| Write the log twice | It halves the largest commit that fits in the cap |
| Parity in the mark's file | Synced, it is a second sync for each write. Unsynced, a power cut leaves the newest commits without it |
| Parity after the last frame | The next commit writes over it, so a kill then leaves none |
| **Parity in a head of the log's own file** | Chosen (`store/src/log.rs`). It goes with the commit's one sync, and takes 12 KB of the cap |

The head has the XOR of the log's blocks, and the XOR of a fingerprint of each. The first says how a block has changed, and the second which one. There are two slots, used in turn, so a sync that is cut short spoils only one.
A start mends the log before SQLite sees it, in a store of any size, and says nothing: a block that a power cut kept from the drive looks just the same. Other programs can no longer read the log. They could not have folded it, since they do not sum pages.

## What it survives

| | before | after |
| --- | --- | --- |
| `tools/audit blocks`, seed 7332: blocks whose loss cost a write | 22 of 34 | 0 of 38 |
| `parity`, seed 1040: records that a full, lone handheld could not read | 410 of 410 | 0 of 406 |
| `bits`, seed 3072: writes never called lasting after a flipped bit | 1,375 of 1,376 | 0 of 1,374 |
| `battering`: blocks of `store.db` that were not mended | 39 of 786 | 0 of 786 |
| `battering`: blocks of the log that were not mended | 459 of 786 | 0 of 786 |

The last two are from `ROUNDS=786 cargo test --release -p floodline-store --test battering -- --nocapture`, and "before" is that test on `75abf5d`. Its seed does not fix the timing. It kills a process, and cuts no power.

The cost was lost in the noise of a busy machine. In two runs each of [`measure`](storage-engine.md#figures), saving 2 KB on a handheld had a p99 of 8.3 and 8.0 ms before, and 9.5 and 7.0 ms after.

The store's own tests lose each block of a full store in turn, roots and parity included, and a random block after each of 200 power cuts.

## What it does not

- Two damaged blocks of the log are not mended. A repair [rescues the rows that follow them](bugs/two-lost-blocks-of-the-log.md).
- Nor is a file that has lost more than its last 14 KB mended, or two lost pages of one stripe, or a lost block of a large store's `store.db`.
- A block can still be past mending if it goes together with a kill in the middle of a [staged commit](storage-engine.md#commits-that-are-larger-than-the-room-for-them).
- If a running device writes over a damaged page before it has read it, that stripe is out of step until the next start.
- After any of those, a full handheld that is alone still shows nothing until it meets a hub.

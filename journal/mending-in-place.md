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
database. That is once for each folding of the log, and not for each commit, and it adds no sync.

Page checksums say which pages are gone, and a stripe gives back any one. A single flipped bit needs no parity, so it is put back in a large store too.
The whole store is then verified, and only if that fails is it repaired as before.

**A power cut can leave parity and pages out of step.** A rebuilt page's own checksum would not show that, because CRC-32 is linear: the XOR of three sound pages is sound. So each stripe keeps a
hash of its pages' sums, which the rebuilt page must complete. A start reads a small store through anyway, and puts the parity back in step. A large store is not read through, which is why it has none.

**A repair that does start again** now keeps the list of settled writes (`member/settled.rs`). A write that is missing from the outbox and from that list is denied, and never called lasting.

## What it survives

| | before | after |
| --- | --- | --- |
| `tools/audit blocks`, seed 7332: blocks whose loss cost a write | 22 of 34 | 0 of 38 |
| `parity`, seed 1040: records that a full, lone handheld could not read | 410 of 410 | 0 of 406 |
| `bits`, seed 3072: writes never called lasting after a flipped bit | 1,375 of 1,376 | 0 of 1,374 |

The store's own tests lose each block of a full store in turn, roots and parity included, and a random block after each of 200 power cuts.

## What it does not

- The write-ahead log has no parity. Damage there is noticed, and costs the commits after it, which can be a megabyte of pages.
- Nor is a file that has been cut short mended, or two lost pages of one stripe, or a block that goes together with a power cut in the middle of a sync.
- If a running device writes over a damaged page before it has read it, that stripe is out of step until the next start.
- After any of those, a full handheld that is alone still shows nothing until it meets a hub.

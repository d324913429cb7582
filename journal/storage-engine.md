# The storage engine

**The problem.** A handheld's files may never add up to more than 64 MB, even in the middle of a commit. Damage must
be noticed and never served. The lab must be able to cut the power on the real engine. And a shelter has 4 million rows.

## SQLite, with our own files under it

Measurements made before this project ruled out redb and fjall, which peaked at 143 and 243 MB while churning 45 MB.
We did not repeat them. But SQLite's `max_page_count` bounds only the database, and nothing bounds its log.

So the store gives SQLite a virtual file system (`vfs.rs`, `files.rs`). One layer then does three jobs:

- **The cap.** A write that would take database and journal together past the budget fails as a full disk would.
- **Page checksums.** We planned a checksum on each row and no more. That cannot notice a flipped bit in a *key* or
  an inner page, after which a row is simply absent, and that is a wrong answer. Rows keep theirs, because a repair
  turns the pages' off to rescue a bad page's other rows.
- **Power cuts.** In the lab, writes stay in the process until SQLite syncs them, so `kill -9` drops exactly what a power
  cut may. `tests/power.rs` kills a writer 150 times. It fails if `synchronous` is lowered to `NORMAL`, and also if a staged commit is not finished at the next start.

SQLite takes a flipped bit in its log for the end of the log, and quietly opens an older state. One damaged block is [put back first](mending-in-place.md#the-log).
A 24-byte mark, written after each commit and never synced, tells worse damage from a power cut.

## Commits that are larger than the room for them

1. *The log alone.* It holds every touched page twice, so no commit could be larger than the reserve (an eighth of the cap).
2. *Falling back to a rollback journal*, which does not copy new pages. This handled large rows, and passed our tests.
   We had guessed wrong about what "large" means. Trimming a handheld's index deletes one small row in five, which is
   few bytes and nearly every page. A test that does so to a full 24 MB store failed with `Full`, and a device would
   have failed the same way at every start.
3. *Staging*, which is what we kept. The batch is appended to a table `pending` in one journalled transaction, and moved
   into place in small ones. It needs room for the batch's own bytes, and not for the pages that it touches.

## Repair inside the cap

A damaged store that is nearly full cannot be copied beside itself. It [gives up its pages as their rows are copied](repairing-in-little-room.md).

Of 400 single flipped bits, every one is noticed (`tests/store.rs`). We thought that a repair then lost a row or a page at
most. That was the luck of the test's seed: when a new table moved the pages, one of its flips made a cell of an *inner* page
overrun, SQLite refused the page, and the 162 rows beneath it, of 481, were lost. Two ways to mend that:

- *Read the orphaned leaves ourselves.* It would also outlive an inner page that is lost whole. But it takes a reader of SQLite's
  format and its log, and a free page has old rows with good checksums, which must not come back. We built it [later](bugs/one-block-empties-a-shelter.md).
- *Put the bit back*, which we did first. A page's CRC says which single bit has changed, so a repair loses nothing to one.

Such a bit, and on a small store a whole block, is now [mended in place](mending-in-place.md), with no copying.
A small store is read through at every start. A large one is read by a thread at 4 MB a second, once a day.

## Figures

`cargo run --release -p floodline-store --example measure -- FOLDER`: 2 million rows of 200 bytes, real syncs, an
otherwise idle machine. Its virtual disk syncs in about 0.1 ms, which a laptop's will not.

| | p50 | p99 |
| --- | --- | --- |
| read a row | 4 µs | 13 µs |
| change 2 scattered rows, and commit | 0.13 ms | 0.23 ms |
| 100 rows | 1.4 ms | 13 ms |
| 1,000 rows | 33 ms | 38 ms |
| 5,000 rows | 115 ms | 129 ms |
| append 128 KB | 0.29 ms | 5.6 ms |
| open | 0.6 ms | |

442 MB of rows took 536 MB of pages.

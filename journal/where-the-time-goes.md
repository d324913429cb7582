# Where the processor's time goes

## The problem

At `75abf5d`, `sim valley --seed 1 --threads 8` took 1,448 s and 6,742 s of CPU, and for most of its last ten minutes it kept only one or two cores busy.
We sampled the whole of it with `perf`, and most of a `valley-1000` run at 900,000 updates a day. A change had to leave the result files as they were.

| share of the samples | `valley` | overloaded `valley-1000` |
| --- | --- | --- |
| Opening slices again | 32.8% | 4.3% |
| Searching by name, at a hub | 13.2% | 12.7% |
| Verifying and signing | 6.8% | 11.8% |
| Taking one body out of a parcel | 4.1% | 4.5% |
| Sealing the existing records | 3.4% | not sampled |
| The checker's recorder | 1.7% | 1.0% |

Nearly all of the first row was [rescuing pockets](rescuing-pockets.md). For each handheld that asked, a vehicle unpacked up to 24 MB of slices to find the updates of a few
records. Handhelds ask one after another in one pass, so the time fell in single spells, and every later camp on that vehicle's route waited.
A real truck would have done the same work, in a pass of 30 seconds. The lab does not charge for computing, so no result showed it.

## What we changed

- **A log remembers which records a slice touches** (`log/since.rs`), once it has looked through it: 4 bytes for each. A handheld does not.
- **Replicas in one process share a reopened slice**, as they already shared a verified one. This helps only the simulator.
- **A hold keeps the bodies that it lately unpacked** (`cargo/unpacked.rs`): 32 KB on a handheld, and 8 MB on a shelter. It still reads the row, so damage shows as soon as it did.
- **One decompressor to a thread.** Making one was 2 to 3.5% of a run's busy hours.
- **An update is shared** by its slice, the index and the pockets' feeds, which each had a copy.
- **Words are compared by their letters first**, and a query's sounds are worked out once. Searching 3,000 names in a pocket went from 6.2 to 2.8 ms.

| seconds of CPU | before | after |
| --- | --- | --- |
| `creek --faults`, 1 thread | 20.0 | 14.6 |
| `valley-1000 --records 100000 --write-hours 20 --hours 80 --faults`, 6 threads | 742 | 601 |
| `valley --records 200000 --write-hours 48 --hours 130`, 6 threads | 2,265, in 526 s | 1,496, in 324 s |

Each is one run, on 32 cores at a load of 16 to 50. "After" has all but the shared reopening. With that too, and built with `-C target-cpu=native` and thin LTO,
the last took 1,302 s of CPU, in 244 s. Its memory was 11 GB throughout. The result files were the same bytes, but for `history.bin` on several threads, whose order never was.

## Wrong guesses

- We suspected `has_slices_due`, `note_setback`, the outbox's `left` row and the rows of pasts. None is over 0.1% of either run.
- `creek` and the first hours of `valley` point at signatures and parcels. Rescues were 1% there, and over 60% at hour 72.
- Scanning the vocabulary without branches gained little: a search of 2.5 million names went from 4.3 to 4.0 ms, with all the changes to names.

## What is left

No one thing. Signatures are about a quarter of the hours of writing, and searches and folding updates into the index are the most of what follows.
A real vehicle still opens every slice for the first pocket that asks after it starts, and for each pocket every slice that touches its records.

# Work that follows what has changed

`valley-1000 --storm --faults --seed 73` reached hour 202 of 336 in 84 minutes on 8 cores, and was stopped. The aim was to finish it in 45.

## How we knew where the time went

We sampled the stacks of the full-size run once a second, and those of a storm of a fifth of its size more often. The small storm has 12 camps, 240 phones of 13 MB, 60,000 updates a day and passes of 400 kbps, so that its disks and passes are as crowded.
A sampling allocator, which is kept in `attempts/heap-sampler.patch`, gave the live heap by call site.

Two wrong guesses came first.

- We expected a few slow functions. That is true only after the last write. During the 96 hours of writes the profile is flat: indexing takes 25%, people's searches 11%, and coding deltas 4 to 12%. The largest single item was the lab's own check that a cache keeps only what its hub watches, which was thought to run only in stories.
- We expected the lookouts' searches to matter, as they do in a short slice. A whole storm has one search by a person for every ten writes, and we left the lookouts alone.

## What changed

Each share is of the CPU in one window of the profile before the change, so it is the most that the change can gain by itself. *Early* is hours 0 to 66 of the full storm, *late* is about hour 120, and *small* is the small storm after its last write.
None of these changes is meant to alter what a device sends or stores.

| what was worked out again | share before | now |
| --- | --- | --- |
| The lab compared 512 cached records with the hub's watches after every step | 11% early | It compares them again only after the cache's records have changed, or the hub has dropped one of that member's watches |
| Each relayed answer read every item's row, and decoded a segment for one digest | 10.6% late | An index from each writer to its items (`log/src/by_writer.rs`), and digests from the outlines, which now outlast a tidying |
| Finding a write's positions opened every later segment of its writer, for each member or phone | 1 to 2% | The same index. Only the segments that have the write are opened, and once for all members |
| `holders_at` searched every device's receipt | 2.5% late | It asks the table of pledgers |
| A receipt made that table build each of its lanes again | 3.6% small | The receipt flips bits in the pieces that it speaks of |
| Eviction weighed every bundle | 4% small | A bundle that lacks holders is set aside until a receipt speaks of its lane, or the membership changes (`custody/src/unjudged.rs`) |
| Each bundle on offer was searched for in each member's receipt | 5% small, and 43% in one camp with no laptop | One walk through both (`custody/src/headcount.rs`) |
| Each offer looked up and measured every answer again | 3.6% late | The sizes are kept with the asks, and the stores report the bodies that come and go |
| Whether anybody asks for a load was found by trying every asker | Not separated | An index from bodies to askers |
| A writer built its whole anchor for each message of evidence | 5.9% small | It builds only the three fields that the question needs |
| What three shelters have was found again after any notice | 4.1% small | Only after a shelter's receipt, or if the log has changed |
| A receipt was built from every bundle at each tidying | 1.8% small | The hold keeps its runs by week |
| A segment that overlaps the log was decoded again, to look for a fork | 1.1% late | The decoded segment is passed on |
| A full phone learnt its vocabulary again after each trim | 1.3% late | The words that stay are moved |
| A hub verified a second copy, and compressed it twice, at each refusal | Under 0.5%, but the simulator shares checks of signatures | It recognises the copy by its hash (`replica/src/custody/copies/weighed.rs`) |
| A review of fetches opened the bundle of each text that had come | 2.2% small | A text that was read in the hold is only looked up |
| A full phone read a row for each of its records at each write | A step of 483 ms in the story `large-full-hub-hardly-relays` | It lists the records that have replaced texts. The worst step of that part of the story is now 337 ms, of writing and compressing |
| A phone decoded its whole cache at each change of hubs | Up to 4% small | It decodes only the start of each row |

One mistake was caught by the test that compares the index with a full reading. A segment takes the offset of its first entry, so a repeat in it can come before the item that has the original. The first item that reaches an update therefore does not end the search if the update is a repeat there.

We chose an index in memory over a row for each digest. A row would cost every device a write for each update that has a text, and most devices never look one up. The index is built at the first lookup, and takes about 3 bytes for each writer of each item. Its first form took 12, which came to 970 MB in the full storm.

## What was measured together

We did not time each change by itself, since one build and one storm took over 20 minutes on a shared machine. Each figure here is one run.

- A `gorge --storm --faults` of 6,000 updates a day, with phones of 3 MB, took 120 CPU seconds before and 95 after the first two commits. Its finds, opens, custody times and the bytes of every link were identical.
  The later changes (the one walk, the answers' sizes, the vocabulary, the second copies, the fetches and the replaced texts) were not compared in that way.
- With those two commits, the full storm reached its last write after 1,500 s on 8 cores, and hour 108 after 1,680 s, of which the heap sampler took 6%. It was stopped there, with 29 GB resident. That was before the changes to memory below.

So the writes alone take over half of the 45 minutes. What stands in the way is that 40 shelters and over a hundred phones each index and match 1.2 million updates, and that each hop codes its own deltas.
At about hour 100, indexing was 15% of the CPU, coding deltas 11%, searches 11%, matching names 6%, and offers and answers 10%. Nothing else was over 5%.

## Memory

The full storm had 29 GB resident at hour 90. The live heap is as flat as the CPU. At hour 65 it was 16.7 GB, and its largest part was 1.8 GB of the index's rows.

- Those rows begin with the hour at which the device last changed them, so 40 shelters kept 40 copies of a record. The simulated disk now shares all but the hour.
- Vocabularies took 1 GB, and grew by doubling. They now grow by an eighth, on real devices too.
- Decoded asks are shared between simulated devices, played events are freed, and unused shared values are swept twice as often.

We considered keeping large values in a mapped file, which would take about 5 GB out of the heap. It would make every large simulation depend on a scratch disk, so we did not build it.

## Not done

- `Pushes::match_some` takes 5 to 7%. It is the matching of each new name, once on each shelter, and not repeated work.
- `adopt_report` still reads the log since its report was made in one step, which was 1.1% of one window.
- `take_waiting` and `retry_parked` did not reach 0.5% of any of these profiles, and are unchanged.

# Priming the coder

## The problem

Passes are full, so the hours that a find is late follow the bytes of a summary. With [cores](cores.md), `fork` seed 1 found names at 1.174 times the limit, and 33.6 hours late.
Shelters and vehicles sent [deltas](edition-coding.md#continuing-the-model-but-only-on-links) against one model for each stream. Phones had no memory for those models, paced links could not use them,
a restart had to learn them again, and 2,000 streams would not have fitted in their 384 MB. Everybody else sent each core coded alone.

The plan was a frozen primer, built from the fleet's names and spread to every device. We measured that first, and built something else.

## The design

Each direction of a link has one model. It starts from one segment that crosses in its stored form, and learns from every delta after that, whatever the stream. So the contact primes the coder.
The more a pass has to carry, the better its model gets, and a full pass is the only kind whose bytes make news late.

- What is stored is always a key frame. No model is stored, spread, chosen or trusted, so none can be lost, forged or confused. Drives are unchanged.
- In a divided fleet, after a contact that ended before its summaries did, and on a paced link, both ends keep the model in memory for their next contact. The follower names its model by 6 bytes of a hash.
  The sender is usually a few deltas ahead, so it sends those again, up to 24 KB. If the two disagree, they start afresh.
- No other carrier can finish a delta that is cut. The receiver then asks for that segment in its stored form, which any carrier can finish, so the briefest contacts still add up.
- A model holds names. It is only in memory, and holds nothing that the log does not.

The per-stream models, their windows and skeletons, the list of refused streams and the timer that relearnt them are gone.

## Options

These are bytes an update of coded summaries, with no digests or fixed part, on `floodline-lab batches --slices` of seed 1. The frozen primer learnt from other camps of the same scenario, which flatters it.

| | `fork` | `basin` |
| --- | --- | --- |
| Each segment alone | 7.53 | |
| One model for each stream, as before | 4.90 | 5.41 |
| A frozen primer of 1.1 to 1.2 MB | 5.58 | 6.99 |
| One model for a contact of 10,000 updates | 5.69 | 7.13 |
| Of 30,000 | 5.01 | 6.52 |
| Of 60,000 | 4.72 | 5.95 |
| Of 30,000, starting from the primer | 4.78 | |

A primer knows words, but not a camp's writers, records and guests, and those are half of what a segment pays for being alone. A contact learns both.
A primer would add 0.2 bytes to a contact's model, and would need rules for making, spreading, merging, encrypting and erasing it.

The next rows replay what three receivers would take on full passes, when the scenario's contacts flood those batches. The last column replays a trace of the first 78 hours of a simulated run, on links that carried over 100 KB.

| one model for each | `fork` | `basin` | `fork`, traced |
| --- | --- | --- | --- |
| Segment | | | 9.76 |
| Stream | 4.84 | 5.34 | 6.19 |
| Link | 5.13 | 5.86 | 6.14 |
| Pair of devices, kept between contacts | 4.48 | 4.97 | 5.81 |

`basin` has 200 streams, so a link's model alone would have been worse than before between laptops and vehicles. That is why a pair keeps its model.
The last row keeps every model, as the product [now does](#keeping-every-pairs-model) in a divided fleet.

## What each change gained

| change | measured on | before | after |
| --- | --- | --- | --- |
| A model for each link, in place of one for each stream | `fork` seed 1, simulated: ratio at p95, and hours late. The second run was cut at hour 215 | 1.174, 33.6 | 1.135, 31.0 |
| The same | Finds at camps with no laptop, in those runs | 1.210 | 1.159 |
| Predicting device notes and echoed keys (tag 2) | The trace's busy links, bytes an update | 6.02 | 5.44 |
| Keeping a pair's model | The trace, at most | 6.14 | 5.81 |
| A count in place of a hash in each continued batch | Bytes a delta, by construction | 11 | 4 |
| Leaving out a delta's span, its chain's start and its needs' streams | Not measured alone. We estimate 36 of a core's 212 fixed bytes | | |

Together with [fewer segments and cores first](cores-first.md), `fork` seed 1 came to 1.019 and 8.0 hours. That run neither kept a pair's model nor shortened a delta's fixed part.

**A wrong guess.** The batches have no device notes, since no device writes them. In the trace, a bed move's note took a tenth of all coded bytes: it repeats the guest's key, and the time and id of a check-in that the model had already seen.
Measure a coder on what devices really send. The traces and replays were made by throwaway programs, which are not kept.

On the trace's busy links, these bits of an update are left before a pair's model is kept. Most are the generator's own randomness.

| names | time | which record | key | author | form | amount | bed | age | place | `replaces` | notes | rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10.9 | 7.5 | 3.9 | 3.3 | 3.0 | 2.7 | 2.5 | 2.0 | 1.8 | 1.6 | 1.1 | 0.9 | 0.8 |

## Keeping every pair's model

At first a pair kept its model only from its first full contact on. But that first one is already the pass that makes news late, so a divided fleet now keeps every pair's, within the same budget of memory.
A core's signed past is also shortened against the streams and writers that the link has named. These two were measured only together, and with [the wait for strays](strays.md). Each cell is one simulated run.

| ratio at p95, hours late, bytes an update | before | after |
| --- | --- | --- |
| `basin` | 1.113, 30.7, 13.1 | 1.104, 29.1, 12.7 |
| `fork`, seed 2 | 1.051, 20.8, 11.4 | 1.017, 10.0, 10.9 |
| `fork --untidy`, seed 1 | 1.109, 30.9, 18.5 | 1.104, 28.5, 18.2 |
| `fork --linked 33` | 1.029, 0.5, 12.8 | 1.021, 0.4, 12.3 |

**A wrong guess.** From the replay of `basin`'s batches we expected a tenth fewer bytes. Its summaries fell by 2.5%, which is nearer to what the replay of a real trace had said.

## What was tried or weighed, and dropped

- **Spelling.** A third byte of context, a table four times the size and slower learning each gained 0.2 bits an update or less.
- **Coarser times.** Even an amount's time orders something: it picks a record's latest writer, and decides which of a thief's edits are undone. The promise `Age` is also good to 5 seconds.
  Rounding only amounts would save an estimated 0.4 bytes, so no time is rounded.
- **Storing what a phone receives as columns.** Columns take 3 microseconds to pack and 1 to open, against 7.6 and 6.7. They take 43% more of the phone's disk. This was not built.

## The costs

- **A phone's intake is slower.** It now packs each delta again as a key frame, which takes 7.6 microseconds an update in `batch_bytes`, on top of about 31. The aim was 15, and the whole intake was not measured again.
  On a phone five times slower, that outweighs the bytes saved on links above about 700 kbit/s. Columns, or declining deltas on such links, should be tried next.
- A sender codes every segment for each peer, at about 12 microseconds an update, where it used to send a ready delta. Workers do that for all but the first few hundred updates of a run.
- Simulated senders cannot share that work, though their receivers are spared theirs. It grows with updates times devices, so it matters for the 21-day province.
- A model takes up to 2 MB on a phone and 12 MB elsewhere. `sync/deltas.rs` bounds how many links have one, and how many are kept.

## Tests

`crates/lab/tests/lab/full_passes.rs` has seeded worlds in which a name must cross a short pass, among contacts that are cut at any byte and devices that crash.
Every seed failed on a temporary build with its mechanism switched off: deltas, keeping every pair's model, or [cores first](cores-first.md). The shorter past has only unit tests.

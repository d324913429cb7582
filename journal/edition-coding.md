# The bytes of an edition

Every shelter of a province must receive every update, over passes of 30 seconds, so the bytes of an update set the time
to find a name. With editions packed as zstd columns, `fork` found names in 1.57 times the physical limit at p95.

Three changes were kept: an adaptive coder, deltas on links, and editions without body digests. These runs are of `fork`,
seed 1, in the simulator. Each has the changes above it.

| | find p95 over the limit | hours late at p95 | worst district | summaries on passes | bodies on passes |
| --- | --- | --- | --- | --- | --- |
| zstd columns | 1.569 | 47.1 | 1.819 | 211 MB | 71 MB |
| Adaptive coder and deltas | 1.159 | 13.2 | 1.216 | 136 MB | 68 MB |
| No digests in editions | 1.087 | 7.2 | 1.124 | 111 MB | 76 MB |

"Hours late" here is the measured p95 less the limit's p95. Taking each find against its own limit, the p95 of lateness fell
from 68.0 hours to 23.7.

## How the coder was measured

```sh
floodline-lab batches SCENARIO FILE     # --slices, --restarts, --skew, --tick, --counts-stay-home
cargo run --example batch_bytes -- FILE 0 262144
```

`batches` makes each of a scenario's writes with the product's own `Draft`, and runs no devices. Its updates therefore have
no concurrent edits, and its editions are cut every 150 minutes. "Province" below is two districts of the `province`
preset with 200,000 old records and 100,000 updates a day, for five days, with every device restarting daily.

The figures are bytes an update, without signatures or headers. Digests add 2.0 to each.

| batches | updates in each | zstd columns | adaptive, each alone | adaptive, continued |
| --- | --- | --- | --- | --- |
| `fork` editions | 1,200 | 9.06 | 6.48 | 4.42 |
| `basin` editions | 980 | 11.13 | 7.91 | 4.77 |
| Province editions | 3,800 | 11.11 | 8.21 | 5.79 |
| `fork` slices | 250 | 10.86 | 7.57 | 4.94 |
| `basin` slices | 110 | 14.52 | 9.90 | 5.50 |
| `valley-1000` slices | 1,400 | 8.94 | 6.97 | 5.15 |
| `fork` editions, clocks wrong by up to 5 minutes | 1,200 | 9.27 | 6.53 | 4.41 |
| Unlike the benchmark (`record/tests/coder/traffic.rs`) | 1,000 | 19.60 | 14.69 | 10.87 |

The last row is model-made traffic in four scripts, with bursts, hexadecimal keys and imported fields. No real fleet's data
has been measured.

The real importer was also given two model-made sheets of 500 rows, in three scripts. Coded alone, a person took 27.5 bytes
against 34.9 as columns, and a roster's guest took 32.4 against 36.7. Most of that is the importer's own hashes. The coder
spells long texts that have no spaces afresh each time, so it gains little on them and is slow: a guest took 115 microseconds
to decode, against 14. Splitting such texts at punctuation would probably help, and needs a new codec tag.

The coder takes 4 to 9 microseconds an update in either direction, and about 20 on that last row (dev profile, on a busy
machine). Columns take 3 to encode and 1 to decode. A device that receives a delta decodes twice and encodes once.

## The model

The range coder is the `constriction` crate's. The model uses only integers, because a witness must rebuild an edition's
very bytes. It is written once for both directions, and the encoder checks that what it coded is what it was given.
It ships no dictionary and no field names.

This is what each part gains by itself: the bits an update that are lost when only that part is switched off, on two
districts of `fork`.

| part | each alone | continued |
| --- | --- | --- |
| Inferring the camp, and predicting authors, records and places from it | 4.4 | 6.5 |
| A record's history, which predicts keys, unchanged values, `replaces` and `absorbed` | 2.2 | 6.6 |
| A writer's habits: the same author, form or record as last time | 0.0 | 0.0 |
| Spelling from the last three bytes (removed) | 0.1 | 0.0 |

The benchmark's writers have no habits. Real people do, and the rule costs under 0.03 bits where they have none, so it stays.

We expected tuning to matter, and it did not. No learning rate, discount or table size in a sweep of about twenty values
gained more than 0.15 bits. What is left is mostly the generator's own randomness. These are the bits in a continued
province edition:

| names | time | which record | author | guest's key | amount | form | age | bed | incarnations | place | `replaces` | rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10.0 | 8.7 | 6.6 | 4.1 | 3.7 | 2.5 | 2.4 | 2.0 | 2.0 | 1.5 | 1.2 | 1.0 | 0.7 |

## Continuing the model, but only on links

The first plan was to store editions that continue their stream's model, with a key frame now and then. But handhelds skip
and drop editions, a repair reopens single rows, and a useful model is far too large for a handheld:

| updates between key frames (province) | 0 | 32,000 | 64,000 | 128,000 | 262,144 |
| --- | --- | --- | --- | --- | --- |
| Bytes an update | 8.21 | 7.02 | 6.52 | 6.04 | 5.79 |
| One district's model | 1.5 MB | 4.2 MB | 5.8 MB | 8.5 MB | 12.5 MB |

So what is signed and stored is always a key frame, and the continued form is a *delta* that exists only on a link
(`log/deltas/`). The receiver decodes it, encodes the key frame again, and verifies that as usual. The same mechanism serves
camp slices, whose deltas also leave out the 12-byte hash that each writer's run starts from.

The costs:

- Handhelds keep no model, so a camp with no laptop is sent the "each alone" column.
- Shelters and vehicles spend up to 384 MB on models, or half of their disk's size if that is less.
- After a restart, a device codes the current window of each active stream again, in the background, and takes whole slices
  meanwhile.
- A publisher or hub that restarts begins a new stream, and so a new model. With daily restarts, a district of 50,000 updates
  a day would get between the 32,000 and 64,000 columns.
- A device that cannot restore a delta follows again, and asks for that stream whole.

## Editions without digests

A digest in an edition proved a body only on the publisher's word. Now a body that is sent for, or pushed, in a divided fleet
brings the end of its writer's signed run: its own update, the later ones of that run, and the signature
(`log/writer_proof.rs`). Carriers can now refuse false bodies too. The asker also refuses a body if its record gives that
update another short value than the signed one. Updates that have no body are not proved in this way.

On `fork` this saved 25 MB of summaries, and bodies grew by 8 MB, including any that used the freed room. That run had
no pushed bodies. A proof can be as long as a slice, 64 KB, when one device wrote the whole slice, as in an import.

Two other proofs were considered, and not built. A signature inside each body would add 64 bytes to every body in every
parcel, and old bodies would lack it. A proof against the asker's own copy of the edition would take about 120 bytes, but a
handheld hub may have dropped that edition.

## One valley

Camp slices use the same coder and deltas. On `valley` with 24 hours of writes and 40,000 old records (4,100 devices, seed 1),
a flooded update fell from 21.9 bytes to 17.3, and find p95 stayed at 1.000 times the limit. That misses the target of 15.
Slices now take 13.3 of those bytes, and receipts and other bookkeeping take 4.0. The full `valley` has not been run.

## What was not built

| idea | `basin` | province | why not |
| --- | --- | --- | --- |
| Nothing more (continued) | 4.77 | 5.79 | |
| Writers round times to minutes | 4.06 | 5.08 | The desk orders a record's statuses, places and check-outs by their times, and the checker holds ages to a second |
| A district's own supply updates stay at home | 3.41 | 3.93 | The promises say that every write reaches every shelter |

The last row is bytes for each update written. Half of the updates stay at home, but they are the cheap half, so it saves
only 28 to 32%. It is the only single change found that brings the province under 4 bytes.

**Reordering** an edition's updates was not tried again. An edition's order gives each update its place in its camp's stream,
and [sorting by writer](streams-and-slices.md) lost in times what it saved in authors.

**Half-aggregated signatures** would save 32 bytes for each writer in a slice. No well-kept crate does it, and a single
writer's signature could no longer be taken out of a slice to prove a body.

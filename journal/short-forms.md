# Short forms of notes and small bundles

## The problem

`fork --untidy`, seed 1, ends with 1,093 of 4,901 sampled records not whole, because notes wait at the borders. The target is under 900. A note took 450 bytes, of which its writer's proof was 219.
An addendum has about five notes, and is compressed alone. Its shelter signs the compressed bytes, and 0.3.0 must be able to verify and forward it, so the stored form cannot change.

## The design

On a pass in a divided fleet, a bundle or an addendum of up to 24 KB crosses in a *short form* (`sync/short_forms.rs`), from wire version 19.

- A proof names its update by its index in the segment. The receiver takes the summary from its own segment or core, and the digest from the text.
- Texts are compressed in one zstd stream for each direction of the link, so each load gains from those before it. An addendum that follows its own bundle repeats that bundle's texts and signatures, and takes about a fifth of its size.
- The receiver rebuilds the stored bytes, compares a fingerprint, and then checks them as before. So nobody is trusted more, and every writer's signature still crosses.
- A receiver that lacks the summaries asks for the stored form. So does one that could not rebuild a load, as with another version of zstd, and one whose last contact was cut within that load.

A note still carries its writer's signature, the two hashes of its past and the hash that it is chained to, which come to 102 bytes. A receiver that has only the core can rebuild none of those.

These are bytes for the text of one note, which averages 400, in groups of seven from that scenario.

| | 300 notes | 1,200 notes | microseconds a note |
| --- | --- | --- | --- |
| Each group alone, as stored | 229 | 233 | |
| One stream, level 3 | 194 | 185 | 3 to 5 |
| **One stream, level 9** | 183 | 177 | 10 to 13 |
| One stream, level 16 | 176 | 165 | 53 to 63 |

## What each change gained

Each column is one simulated run with pooled indexes. The first is of 0.3.0, without reads and searches. The others also have [the changes for a cut-off camp](a-cut-off-camp.md), the second in their first version.

| | before | short forms (kept) | and addenda that gain rank with age (withdrawn) |
| --- | --- | --- | --- |
| Records not whole, of 4,901 | 1,093 | **994** | 964 |
| Find p95 over the limit, and hours late | 1.103, 28.7 | 1.103, 28.7 | 1.103, 28.7 |
| Told lasting, p95 | 144 h | 141 h | **166 h** |
| Told lasting, p99 | | 166 h | **250 h** |
| A body at three shelters, p99 | | 136 h | **207 h** |
| Addenda through the worst border, MB | | 2.8 | 3.4 |

A note now crosses in about 340 bytes. That is the median size of each addendum's crossings, over an estimate that three quarters of the scenario's 28,975 notes are for other districts.

**A wrong guess.** At the worst border, second copies of old bundles took whole passes while notes waited for their first. We took those copies for waste, and let [addenda overtake them](attempts/addenda-age-in-rank.md).
That made 30 more records whole, and made the slowest writes lasting three and a half days later. Some of those second copies are evidently the ones that arrive. A text's third shelter matters more than a record's being whole, so we withdrew it.

## The worst border has no room

The camp `v1c5` has 9.3 MB of usable passes until hour 288, which leaves a note two days to travel on. The notes' figure is the earlier count of 5.9 MB, scaled from 450 bytes to 340. The others are traced, over the whole run.

| | MB |
| --- | --- |
| Summaries. Each of its vehicles must take its own copy, or names would be late | 3.7 |
| Annexes | 0.3 |
| Its bundles, once each | 1.1 |
| Notes in and out, once each | 4.5 |
| **In all** | **9.6** |
| Pushes, asks, answers and offers, besides | 1.6 |

So no order finishes there, even with no second copy of any text and no push. **The target of 900 is missed.** Notes that have crossed a border also need days to reach the three shelters that want them, among all those of the district.

## What pushes take from names

| run | of all full passes | of the passes that ended before their summaries did |
| --- | --- | --- |
| `fork --untidy` | 6.5% | 1.0% |
| [Half of `basin`](what-a-core-costs.md) | not counted | 2.0% |
| [A valley with a cut-off camp](a-cut-off-camp.md), one district | 27% | 9% of the 12 such passes at other camps |

Nearly all pushes cross after the summaries, and cost names nothing. In one district they may take a tenth of what has crossed in each direction. We left that, since `late` charged under 2 of that valley's 30 lost hours to those other camps.

## The costs

- A link that sends short forms has a compressor of about 1 MB, and one that takes them a window of 256 KB. Only links that have a model for deltas send them, which is two on a phone.
- Both ends compress each such load again, the sender to check that it can be rebuilt. We did not time that alone. Links of over 400 KB a second send the stored form.
- A short form that is cut is lost. Bytes that were cut rose from 6.5 to 8.5 MB of about 670, against a run with real indexes.
- Small bundles and addenda depend on zstd giving the same bytes in two releases. If it ever does not, they cross between those releases as they are stored.

## Tests

`a_note_crosses_without_the_summary_that_the_peer_has_unless_it_speaks_wire_version_18`, and the two tests of short forms in `sync/pieces.rs`.

# Search on all cores

## The problem

At 2 million records a search cost 21 ms of CPU, and 16 clients kept only 1.0 to 1.4 cores busy. Two fixes for recall had caused that.
When fewer names agreed than were asked for, which is nearly always, a search read and scored up to 1,000 further candidates from the
disk, made a second shortlist to have room for them, and made a third by sound. Only the first shortlist was off the replica's thread.

## What changed

| change | why |
| --- | --- |
| One shortlist, with every kind of spelling and room for the further candidates | The three had repeated the scans of the vocabulary and of the postings |
| A lower bound on the distance by sound (`LeastDistance`) | It spares most words the dynamic programme. A test holds it to exactly the same words |
| A further candidate is scored only if two of its words, or a joined one, can have to do with the query (`Strangers`) | Each distinct word is compared once. A search scores 166 distinct names on average, where it scored up to 1,078 |
| A large device remembers each word's spellings until its vocabulary grows | Most queries have a common word |
| A shelter's node keeps the mentions in memory, and any thread ranks them (`Searcher`) | The replica reads only the hits' records. Phones and simulated devices keep nothing more |
| The find page searches once, with departed guests, and again only if it meets one | It had searched twice, and up to four times with a filter |

The first four were made and timed together, so their separate gains are not known.

| CPU at 2 million records, one run each on a very busy computer | old, a release build | new, a development build |
| --- | --- | --- |
| Search | 23.8 ms | 14.1 ms, of which 2.3 on the replica's thread |
| Find page | 69.4 ms | 22.8 ms |
| A person's page | 66.3 ms | 38.6 ms |

The index alone, in release builds, was built and asked 1,000 queries in 32.3 s of CPU before, and 18.6 s after.

## Answers, old and new

`examples/answers.rs` prints every answer, and was built at both commits. The sets are the eleven of `tools/name-sets.py`, and 50,000 and 2 million of
the benchmark's names, with 28,000 queries in all.

| | old | new |
| --- | --- | --- |
| The labelled name is in the first 10 | 26,903 | 26,904 |
| Sets in which that fell | | FEBRL4, by 1 of 5,000 |
| Sets in which fewer labelled names are called likely | | none |

Of 124,361 old hits that agreed with their query (a score of 0.76), 15 are missing from answers that now have fewer such hits. None of those that we
looked at was the labelled name. The new answers have 935 that the old lacked, since every search now reaches words that agree by sound.

## What went wrong

- The one shortlist knew how common each word that agrees by sound is, which the old first pass had not. Those names' evidence fell, and some ranked below
  strangers: 23 were lost on the benchmark's two sets, against 5 now. Their bearers are left out again. That overrates them, as before.
- The first test for strangers missed Abdul Rahman for Anna Abdurrahman, where joining drops a consonant. The test that compares it with `compare` found that.
- Remembering scores for each pair of words was dropped on paper. Most further candidates differ in their other word, so it would at best halve their cost.

## What stops it now

The target of 1,000 searches a second on 4 cores allows 4 ms each, and at most 1 ms on the replica's thread. The profile of the index is flat:

| part, at 2 million names | share of a search |
| --- | --- |
| Going through the postings (`Lookup::offer`) | 11% |
| Finding each spelling in each of 31 blocks | 9% |
| Words that agree by sound | 15% |
| Words that are spelt alike | 11% |
| `chance_of_spelling`, for transliterations and for scores | 7% |
| The allocator and copying, mostly in `Name::new` | about 15% |

The next steps would be a mask of the blocks that have each word, parts that are interned for the whole index, and hits that are made into views off the replica's thread.

## Matching arrivals

A shelter with open reports spends its time in two `Linker`s, one for pushes and one for the desk, and in the desk's second looks, which are whole searches.
A linker of 3,000 reports forgot its spellings after every 3,000 words. It now keeps 20,000. Matching 20,000 people fell from 6.1 to 4.3 s of CPU in one run of each, with the same matches.
A whole shelter with 3,000 reports took in 20,000 people in 14.6 s of CPU before the redesign of search (a release build), and 14.6 s after it (a development build, without
the larger memory of spellings). So no gain is shown, and the target is 6 s. Those runs seem to have ended before the second looks, which an earlier run of 44 s probably included. 78% was on the replica's thread.
The two were not made one. The push matcher compares names alone and runs in the simulator, and the desk's weighs ages and places.
Second looks can go only when a linker finds all that a search does.

# Postings by word

## The problem

The name index alone took about 11 ms of CPU for a search of 2 million names, and the target allows 4 ms for the whole request. [The last redesign](search-on-all-cores.md) had left a flat profile.

A search has about 250,000 postings to look at, 100,000 words to sift for each word that it has not met lately, 1,000 candidates to fetch and 170 names to score. At a nanosecond a posting, half a nanosecond a word,
100 ns a fetch and 3 µs a name, the limit is about 1 ms. These counts are estimates, apart from the last two.

## What changed

The rule was that no answer may change, so that `cmp` could check each step. Each row adds to those above it. They are single runs of 2,000 new queries, of which half are misspelt, on a computer with twice as many runnable threads as cores.

| ms of CPU for a search | 50,000 names | 2 million |
| --- | --- | --- |
| Before | 4.4 | 10.9 |
| Postings by word, and quicker sifts of the vocabulary | 3.6 | 5.6 |
| Names are taken apart without the allocator, and candidates are fetched 128 at a time | 2.5 | 4.3 |

The two changes of the second row were timed together. By the profile, the postings fell from 20% of the old run to 6% of the new one, which is half as long.

- **Postings by word** (`bearers.rs`). Each of about 1,000 spellings had been looked for in each of 31 blocks. A large device now keeps one list for each word, and intersects them through two bitmaps that fit in the
  processor's cache. Names of one word have lists of their own, so the longer names that share only one word are read only as far as they can still count. A small device makes the same lists for each query from its few blocks.
- **Sifting by sound.** Words are grouped by their consonant families, and each has a set of its sounds in 32 bits. Four table look-ups give a lower bound on the distance, which adds up real costs where the old one counted dear sounds.
- **Slips** against the vocabulary are counted by Hyyrö's bit-parallel algorithm.
- **Remembered spellings outlive new words.** They had been dropped whenever the vocabulary grew, which on a live shelter is all the time. They are now checked against the new words alone. The runs above add no names, so they do not show this gain.
- A table for each block of Unicode replaces searches of its own tables. With it, a search of names in other scripts fell from 14.8 to 12.4 ms.

The answers were the same, byte for byte, on the eleven sets of `tools/name-sets.py`, its crowd of 2 million, and two sets of the benchmark's names: 29,000 queries. One later change is meant to alter answers. The test for
strangers had passed over some names whose Arabic article `Name` parts from its word. That changed 1 answer of 500 in the set of other scripts.

## What did not work

| tried | result |
| --- | --- |
| Fetching a word's contexts of the transliteration model ahead, since half of that function's time is cache misses | 4.3 s before and after, in two runs each of the push matcher's work |
| Passing over Georgian strangers, and short unvowelled words, which are always scored | 12.4 to 11.1 ms in other scripts, but a quarter of the answers changed in their tails. Dropped |
| An upper bound on a transliteration's chance from its letters alone | Dropped on paper. It rejects a word only if over half of its letters are absent |
| A memo of each pair of words within a search | Dropped on paper, at about 4% |

## What stops it now

At 2 million names, scoring is about 30% of a search, sifting the vocabulary 30%, the postings 10% and the test for strangers 10%. Names in other scripts cost nearly three times as much, and 60% of that is scoring.

## Matching arrivals

A shelter with 3,000 open reports took in 20,000 people in 13 s of CPU. The guess was that the desk's second matcher and its whole searches were the cost. They were not:

| part | share |
| --- | --- |
| The matcher for pushes | 50% |
| The desk's matcher | 11% |
| The ranking in the desk's searches | 5% |

So one matcher for both would save at most a ninth, and adding a pair to its card without a search little more than a twentieth. Neither was built. The push matcher has more to do than the desk's, since it looks for each of 20,000 people among all
the others. Its work alone fell from 5.7 to 4.3 s, in two runs each, with the same matches. A whole shelter showed no clear gain: 10.3 s, against 10.7 s
and 13.0 s before, where the target is 6. What is left is weighing transliterations of each new word (19%), weighing candidates (28%) and taking their names apart (14%).

# Name search

## The problem

A shelter has about 3 million mentions of names. It must open in well under a second, answer in
50 ms at p99, and take in a pass without stalling. A handheld keeper must do the same for 200,000
mentions in 8 MB. Recall in the first 10 must at least equal padded trigrams ranked by BM25.

## Options

| option | why not, or why |
| --- | --- |
| Trigram postings with BM25 | Built, as the baseline in `examples/recall.rs`. About 15 postings a name where words need 2.3, and common trigrams are in a tenth of all names. On disk they need merging. |
| Trigram signatures, sliced by bit | Not built. No merging, but 16 to 32 bytes a name on top of the name, which a handheld has no room for, and every query reads megabytes. |
| Word postings on disk, merged in tiers | Not built. Least memory, but a row read for each spelling in each tier, and merges to amortise. |
| **Word postings in memory, in blocks that never merge** | Chosen. 3 million names are made of about 100,000 words. Misspellings are found among the words, once for each query, and a posting is 2 bytes. |

The words are scanned one by one, behind a 64-bit mask of their letters. That takes a fraction of a
millisecond, so an automaton or a trigram index over them would only add to the time to open.

## Numbers

    tools/name-sets.py SETS
    cargo run --release -p floodline-names --example recall -- SETS/*.tsv

Recall in the first 10. "Romanised" is the baseline with the index's own transliteration in front.
Times are on a disk in memory, on a busy machine. The last row is 3 million names drawn and misspelt
by the benchmark's generator.

| set | names | first try | now | BM25 | BM25, romanised | mean ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| FEBRL4 | 5,000 | 0.929 | **0.927** | 0.919 | 0.919 | 0.2 | 0.3 |
| FEBRL2 | 4,000 | 0.939 | **0.937** | 0.931 | 0.931 | 0.2 | 0.4 |
| FEBRL3 | 2,000 | 0.956 | **0.956** | 0.944 | 0.944 | 0.1 | 0.2 |
| one slip | 200,000 | 0.998 | **1.000** | 0.994 | 0.994 | 0.7 | 1.6 |
| three slips | 200,000 | 0.872 | **0.928** | 0.925 | 0.917 | 0.8 | 1.9 |
| no accents, and a slip | 200,000 | 0.999 | **1.000** | 0.963 | 0.995 | 0.6 | 1.4 |
| reordered, and a slip | 200,000 | 0.987 | **0.987** | 0.981 | 0.981 | 0.7 | 1.6 |
| cut short | 200,000 | 0.902 | **0.994** | 0.987 | 0.985 | 0.7 | 1.5 |
| other scripts, and a slip | 200,000 | 0.997 | **0.999** | 0.997 | 0.995 | 0.5 | 1.0 |
| Chinese and Korean, reordered | 50,000 | 0.999 | **0.999** | 0.995 | 0.993 | 0.9 | 1.9 |
| kana, typed in Latin letters | 51,000 | 1.000 | **1.000** | 0.000 | 1.000 | 0.6 | 0.9 |
| benchmark names, one slip | 3,000,000 | 0.991 | **0.994** | 0.966 | 0.970 | 4.4 | 9.0 |

With 3 million names the index opens in 85 ms, takes 34 bytes a name on disk, and its slowest 1,000
adds with their flush take 7 ms.

Once, by hand, on the real store, with the same names, half of them guests, and 20 results a search. Memory is the
whole process's, SQLite's cache included.

| index | on disk | open | search, mean and p99 | memory after 1,000 searches |
| --- | --- | --- | --- | --- |
| a shelter's, 3 million mentions | 116 MB | 134 ms | 7.3 ms, 15.9 ms | 82 MB |
| a handheld's, trimmed to 8 MB | 8 MB | 34 ms | 2.3 ms, 4.2 ms | 7 MB (14 MB after taking in 600,000) |

## What went wrong

- The first try beat the baseline on FEBRL and lost to it on two sets of our own. Words are blind to a
  slip that eats a space and a letter beside it, and two-letter beginnings had been ruled out as noise.
  Now a word that nobody has is also cut where one half is a known word, and any beginning counts.
  The rules were changed while looking at those two sets, so their margins flatter a little.
- Looking up 256 spellings of each word in 46 blocks took the mean from 4.3 to 7.2 ms, and gained
  nothing at that size. The number of spellings now falls as the blocks grow.

## What it cannot do

Japanese names in kanji are romanised by their Chinese readings, so they are found in kanji but not
from Latin letters. Nicknames that do not begin like the name (Bill, Pepe) are found by the other parts alone.
Arabic, Hebrew and Indic names typed in Latin letters are covered by tests, but by no labelled set.

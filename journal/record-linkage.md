# A probability that two entries are one person

## The problem

`compare` gives the same verdict for two common names as for two rare ones, and its costs for other scripts were set by eye. On the sets of `tools/linkage-sets.py` it alerted for 0.59 of true pairs
across scripts, with a false alert in 0.24 of searches, and search found 0.65 of them in its first 10. In one script those were 0.89, 0.22 and 0.97. [matching.md](../docs/matching.md) has today's figures.

## Options

| option | result |
| --- | --- |
| Splink's comparison of forename and surname | Measured. Jaro-Winkler on romanised text finds almost nothing in Arabic or Hebrew |
| The four agreements as comparison levels, with word frequencies | Built first, and not measured. It cannot accept a pair that `compare` rejects, or find what search misses |
| A neural transliterator | Not built. A phone must weigh thousands of pairs of words for one search, with the same result on every processor |
| **A fitted stochastic edit distance as a likelihood ratio, capped by each word's rarity** | Chosen. The table is 165 KB of text. It works on the romanised words that the index has, so stores need no migration |

`compare` is unchanged, and still decides everything about privacy. A mark must not cover less because a name has become common.

## What each change gained, on the tuning quarter

Each cell is recall, alerts, and searches with a false alert.

| change | across scripts | in one script |
| --- | --- | --- |
| Before | 0.641, 0.586, 0.235 | 0.966, 0.885, 0.226 |
| The first version, with guessed constants | 0.897, 0.820, 0.109 | 0.968, 0.933, 0.276 |
| No guesses at titles or joined words, and higher thresholds, measured together | not measured | 0.969, 0.901, 0.103 |
| Constants by coordinate descent on log loss, in steps of 3 | 0.896, 0.834, 0.103 | 0.969, 0.906, 0.108 |
| Those rounded, four removed, and a correction for Chinese and Korean | 0.894, 0.832, 0.085 | 0.969, 0.909, 0.118 |
| From there, by itself: that correction at 0.2 and not 0.4 (kept) | 0.893, 0.829, 0.078 | |
| By itself: 4 foreign words weighed for each wanted, and not 8 | 0.880, 0.821, 0.077 | |
| By itself: 16 of them, for a quarter more time | 0.903, 0.839, 0.089 | |

The test quarter was measured twice, before and after the fix for siblings below. Its errors were never read.

## What went wrong

- The sets have strangers and hardly any relatives. In a small fleet, Fatima Khan was therefore likely to be Halima Khan, which an older test caught. The odds now allow for a relative who shares all but one part,
  and names that `compare` rejects in one script need 0.95. That cost 2 points of alerts.
- With thresholds on the probability alone, Michael Smyth, aged 7, was not offered for Michael Smith, aged 6, among 2,200 Michael Smiths. A close age now makes any likely spelling enough.
- Ranking three quarters by the evidence put names with two slips below trigrams, 0.984 against 0.992. Evidence now lowers a rank less than it raises one.
- The model read a digit as "nothing written", so any word seemed a very good spelling of a number.
- Search became about 15% slower among 5 million names, even with its postings looked up in batches. Taking the branches out of two scans of the vocabulary won that back. Among 20,000 names that are all in another script, a search takes about 3 ms, where it took under 1.

## Alerts among 100,000 reports

A report's name used to be matched against arrivals only after its first search, and those ran at about 80 a second. It is now matched from the moment that it is filed.
For the older news, one sweep of the device's entries races the first searches, with half of the time each. The sweep wins where reports are many, and the searches where entries are, so nothing has to estimate which.

With all arrivals in one queue, an alert waited 7.0 s behind an import of 1,000 guests. A second queue for people from files brought that to 0.9 s.
A shelter with 3,000 reports now peaks at 91 MB while it imports 30,000 guests. The 330 MB that was seen before was with other files, and was not traced. Each search then remembered every entry with an agreeing name, and now remembers only the likely ones.

# Comparing names part by part

## The problem

The mark "do not disclose", the kiosk and standing searches each held one score of the whole name against a threshold. A shared surname
earned half of that score, and two changed letters kept most of the rest. So a mark on Fatima Khan hid Karim Khan and Samira Khan, and the kiosk answered
Karim with Tariq. Meanwhile Bill for William earned nothing. No threshold fixes both, because the score cannot say that one part is contradicted.

## Options

| option | result |
| --- | --- |
| Other thresholds | The old mark, alert and kiosk columns below are three thresholds on one score. Each trades misses for false matches |
| The `human_name` crate, 2.0.4 | Measured, in the last column. It is precise, but forgives almost no misspelling, and reads few scripts |
| **Pair the parts off, and let a contradicted part decide** | Chosen. It uses `any_ascii`, a public list of English nicknames, model-made lists of other given names and titles, and an edit distance in which the changes of romanisation are cheap |
| A calibrated probability from the rarity of each part | Not built. It needs counts from the fleet, and can take these fits as its comparison levels |

## Numbers

`tools/name-pairs.py` makes the pairs, and `crates/names/examples/agreement.rs` measures them. The rules were changed while looking at one half of each set. This is the other half,
which was measured twice and never read. Each cell is the share accepted, before and after. The old alert and kiosk columns use the unweighted score, where a search weighed rare words more.
The false pairs of the six scripts share a surname. A few of those, and of Faker's, are really variants of one name. FEBRL4 has only the duplicates whose names differ, and in many of them a whole part is replaced.

| set | one person | pairs | mark | alert | kiosk | `human_name` |
| --- | --- | --- | --- | --- | --- | --- |
| FEBRL4 | True | 1292 | 0.743 → 0.700 | 0.650 → 0.621 | 0.643 → 0.602 | 0.060 |
| arabic | False | 1959 | 0.012 → 0.021 | 0.006 → 0.019 | 0.002 → 0.010 | 0.000 |
| arabic | True | 2031 | 0.582 → 0.916 | 0.379 → 0.913 | 0.196 → 0.815 | 0.000 |
| chinese | False | 1963 | 0.051 → 0.023 | 0.008 → 0.016 | 0.007 → 0.005 | 0.000 |
| chinese | True | 2023 | 0.217 → 0.461 | 0.132 → 0.460 | 0.122 → 0.272 | 0.047 |
| hebrew | False | 1996 | 0.009 → 0.014 | 0.002 → 0.011 | 0.002 → 0.007 | 0.000 |
| hebrew | True | 1986 | 0.542 → 0.880 | 0.295 → 0.879 | 0.135 → 0.746 | 0.000 |
| katakana | False | 1973 | 0.006 → 0.021 | 0.000 → 0.018 | 0.000 → 0.009 | 0.000 |
| katakana | True | 1973 | 0.287 → 0.813 | 0.132 → 0.800 | 0.074 → 0.545 | 0.001 |
| korean | False | 1926 | 0.046 → 0.034 | 0.008 → 0.032 | 0.007 → 0.015 | 0.000 |
| korean | True | 1982 | 0.422 → 0.770 | 0.260 → 0.768 | 0.208 → 0.583 | 0.010 |
| russian | False | 2006 | 0.018 → 0.009 | 0.004 → 0.008 | 0.002 → 0.003 | 0.001 |
| russian | True | 2002 | 0.796 → 0.833 | 0.644 → 0.833 | 0.546 → 0.660 | 0.131 |
| same first name | False | 22002 | 0.071 → 0.007 | 0.011 → 0.003 | 0.009 → 0.001 | 0.000 |
| same surname | False | 22002 | 0.057 → 0.006 | 0.010 → 0.005 | 0.008 → 0.002 | 0.002 |
| screening cases | False | 148 | 0.568 → 0.088 | 0.264 → 0.068 | 0.196 → 0.041 | 0.020 |
| screening cases | True | 122 | 0.918 → 0.844 | 0.844 → 0.836 | 0.811 → 0.754 | 0.254 |

Within one script, a mark hides a tenth as many other people. Across scripts, alerts find far more true pairs, and also more false ones: about 2% of those who share a surname.
The cost is in FEBRL4 and the screening cases, where the mark covers 4 and 7 points fewer of the true pairs. Those that we read in the tuning half had a part replaced or much changed.
No independent set measures the nicknames or the Indic scripts, which only model-made tests cover.

## What each change gained, on the tuning half

| change | alerts for true pairs |
| --- | --- |
| The first version | Arabic 0.845, Hebrew 0.516, katakana 0.643, Russian 0.764 |
| Sounds for "kh" and "ts", Hebrew's v as a vowel, kana's doubling mark dropped, and a looser limit across scripts, measured together | 0.909, 0.863, 0.797, 0.826 |
| Doubled consonants kept where vowels go unwritten, since HDD is Haddad | Arabic 0.931, Hebrew 0.889 |
| `LOOSE` at 17, 21 and 25 | Russian 0.759, 0.826 and 0.888, with false alerts for a shared surname of 0.003, 0.004 and 0.006. We kept 21 |

## What went wrong

- A search's score is now at least `LIKELY` exactly when the names agree. At first that score also chose the page of results, and recall in the first 10 fell from 0.994 to 0.983 for
  names that were cut short, and from 0.928 to 0.922 for three slips. Both were then below plain trigrams. A page is now chosen by spelling, with a floor for likely names, which gives 0.993 and 0.928.
- `Lookalikes` takes about 0.2 ms a name against 10,000, on a busy machine. Most of that is the edit distance, between each new or joined word and the whole vocabulary.

## Added after the measurements

A tester found that the kiosk answered Daniel Pruitt with Danielle Pruitt's place. Two first parts that differ only by a feminine ending are now `Possible`
at best, unless the lists give them as one name. Making their fit loose was rejected, because a name with two loose parts is `Different`, so a mark would have
covered less. The rule leaves the mark and alert columns above as they are. It can lower the kiosk column, which was not measured again.

## A mark also covers what is probable

Once searches were ranked by [probability](record-linkage.md), they called names likely that `compare` finds different, such as Dolores Etxeberria and Lola Echeverria.
A mark still used only `compare`, so the kiosk gave the place of somebody whom the desk itself took for the protected person.

A mark now covers a name that passes either test. The probability is worked out with every word taken to be rare. A device's own counts of words were rejected without a trial,
because kiosks would then differ, and a person would lose protection as their surname became common.

These are the shares of pairs that a mark covers, on the tuning half. The transliteration model was fitted to the same Wikidata lists, so the gains across scripts may be overstated.

| least probability | Russian | Chinese | Korean | two people with one surname | two people, in Chinese |
| --- | --- | --- | --- | --- | --- |
| `compare` alone | 0.827 | 0.427 | 0.779 | 0.004 | 0.024 |
| 0.95 | 0.967 | 0.569 | 0.889 | 0.006 | 0.027 |
| 0.5 | 0.974 | 0.643 | 0.912 | 0.010 | 0.032 |
| 0.34 | 0.975 | 0.655 | 0.916 | 0.012 | 0.035 |
| 0.1 | 0.980 | 0.675 | 0.918 | 0.017 | 0.048 |
| 0.03 | 0.983 | 0.701 | 0.926 | 0.023 | 0.064 |

We chose a third. Lower values gain little, and let a name qualify with one word in its favour, which the shortcut in `Lookalikes` would miss.
A close age or a shared relative can still raise a family's alert for a name in another script that is below a third. The mark covers that entry once staff link it.

The cost is time. Against 1,000 marks, a Latin name takes 0.67 ms of CPU where it took 0.12, and against 1,000 in other scripts 3.7 ms where it took 0.56.
Weighing only words with near outlines of consonants gave 0.24 and 1.1 ms, but missed 232 of about 13,000 true pairs, so it was not kept.

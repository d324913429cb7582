# Searching for all that agree

## The problem

At 2 million records a search from the web cost 214 ms of CPU, 99 of them on the replica's thread. The kiosk searches for the typed name, and then for the name of each of the 8 people whom it shows, since a namesake may be a child or dead.
Each of those took up to three searches of growing size, which read the records of strangers too. One person who was known by a single word had it read 32,000 records, which took 12 s of CPU in a development build.

## What changed

| change | why |
| --- | --- |
| A search takes `min_score` | It reads only the records that count, and can say that there are no more |
| Namesakes are read 30, 250 and then 2,000 at a time, until they rule the news out | More namesakes can only turn news into "ask at the desk". Any other answer has read them all |
| Beyond 2,000 namesakes the answer is "ask at the desk" | Otherwise anybody could keep the device busy for seconds |
| A shelter's pages share the arranged names of the marks | Each page had arranged them anew. The measured records have no marks, so this gain is not measured |
| A shelter remembers the age of each camp's news while nothing has changed | Each request went through 2,000 streams up to twice |
| Outside searches go by the idle time of the replica's thread, and not in waves | One slow search had held up its wave, and then all others for as long again |

The first rule for `min_score` stopped after 1,100 candidates in a row that scored too little. Against the old three searches, it lost 33 of 23,377 agreeing hits, on 900 queries over 2 million names and over other scripts.
It now looks further for a name with many near misses, and at Arabic articles. It loses none of those, and finds 3,858 more. That depth has a price: ranking takes about 13 ms for such a search.

A person's page and standing searches were given `min_score` too. The page's p99 rose from about 200 to 400 ms, so they keep their old depth.

## Figures

These are release builds at 2 million records, run alternately on a computer with three times as many runnable threads as cores. The new build has [the postings by word](postings-by-word.md) too, and the gains of the rows above were not measured apart.

| ms of CPU | old | new |
| --- | --- | --- |
| Search, three runs | 11.4, 12.4, 13.1 | 6.4, 7.3, 7.5 |
| Of that, on the replica's thread | 2.5, 2.6, 2.8 | 1.5, 1.7, 1.8 |
| Find page, three runs | 18.4, 21.2, 21.1 | 15.2, 15.5, 15.0 |
| A search from the web, the mean of the same 37 | 227 | 161 |
| Its share on the replica's thread, in other runs | 46% | 20% |

Six of the 37 answers differed. Four had more people. The other two had more than the kiosk shows, and it chose another eight.

## Comparing before scoring

The profile of a search from the web was 70% ranking, and 19% reading records on the replica's thread. A search for all that agree scored 858 distinct names on average, of which 31 agreed. The desk dropped the rest.

| change | gain by itself, in the index alone at 2 million names |
| --- | --- |
| A search that is `only_agreeing` compares a name before it scores it. It then cannot count near misses, so it estimates them from the postings | From 25 to 16 ms, but it lost 17 of 70,827 hits. With a looser estimate it lost none, and took 19 ms |
| It always looks as far as the most near misses would have made it. It also sifts words of other scripts, and has one shortlist where it often had two | To about 14 ms, together with the next row |
| A posting carries its name's length, mentions are found without a tree, and candidates sort as one number | An ordinary search fell from 6.2 to 5.3 ms, with the same answers |
| A ranking that ran out serves any higher limit | Not timed apart. The replica's thread had ranked some names again itself, and its profile no longer has any ranking |
| A hit's record is copied three times fewer | Not timed apart |

Those are single runs. With `examples/answers.rs`, the new search at 0.76 lost none of the 243,394 hits that agreed, on 9,400 queries over that set and the twelve of `tools/name-sets.py`, and found 3,385 more. A first version lost one hit of a one-word name, and now sifts all its candidates.

We first used it for the typed name too. Looking further then put strangers on the page, such as Gail Lee for "Norrs Gailey": `compare` takes two joined words for one, and calls the pair likely. So it serves only the searches that screen, where a further namesake can only turn news into "ask".

| ms of CPU, in development builds, three runs each in turn | old | new |
| --- | --- | --- |
| A search from the web, the mean of the same 100 | 248, 234, 229 | 147, 153, 142 |
| Of that, on the replica's thread | 46, 42, 42 | 36, 38, 35 |
| A search, the mean of the same 500 | 9.8, 9.9, 10.0 | 9.6, 9.5, 9.2 |

The computer was busier than for the figures above: the old release build took 210 ms and 9.4 ms. All 500 searches gave the same hits. The 100 pages had the same 443 people, of whom one went from "safe" to "ask". That shows that no depth finds every namesake who agrees only by chance.

## What stops it

The target of 1,000 searches a second from the web allows 8 ms each, and is missed eighteen times over at 2 million records. Five million were not tried. The limit is the rule itself: up to nine searches, and about four on average, each for every name that agrees. The profile is flat, with no function above 6%.

An index of only the dead and the children was weighed on paper, and not built:

- Those searches look for more than that. An entry also counts if it has unread text, a date of birth that makes it a child's, or a link to any such entry. Those are the desk's rules, so the replica's index would need a second copy of them.
- The desk could keep it from the feed instead. But it would then have to read every record after each start, and any lag would be a leak.
- The typed name would still take one whole search, and each smaller search at least its sifts of the vocabulary. We estimate 35 to 40 ms, which is still five times the target.

A cheaper form would be one bit for each mention, set while its record is a single create of a living adult to which nothing links. Screening could skip those unread.

An ordinary search misses its target of 4 ms for [the same reasons as before](postings-by-word.md#what-stops-it-now). So does a shelter with 3,000 reports that takes in 20,000 people, which was profiled again and not changed: 13.5 s in a development build.
Of that, 39% is in the `names` crate, and 17% of the whole in `chance_of_spelling` alone. The other 61% alone is 8 s on so busy a computer, where the target is 6.

## After a start

The inbox now stores a cursor into the feed of changes, so a start reads only the records that have changed since. Before, any news within seconds of a stop had it read them all.
With that reading, lists answered after 18 s of CPU and the shelter was idle after about 119 s. Without it they took 8.3 s and 42 s, in one run each. The rest is mostly the coders' models.
The totals are still counted after each start, and their page shows the last sums meanwhile. Storing the count itself would take a row for each report.

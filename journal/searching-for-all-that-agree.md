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

## What stops it

The target of 1,000 searches a second from the web allows 8 ms each, and is missed twenty times over at 2 million records. Five million were not tried. The limit is the rule itself: up to nine searches, each for every name that agrees.
The next step would be an index of only the dead and the children, which is all that those searches look for.

## After a start

The inbox now stores a cursor into the feed of changes, so a start reads only the records that have changed since. Before, any news within seconds of a stop had it read them all.
With that reading, lists answered after 18 s of CPU and the shelter was idle after about 119 s. Without it they took 8.3 s and 42 s, in one run each. The rest is mostly the coders' models.
The totals are still counted after each start, and their page shows the last sums meanwhile. Storing the count itself would take a row for each report.

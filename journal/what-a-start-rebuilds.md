# What a start rebuilds

At 2 million records a start cost 104 s of CPU, and lists waited 39 s. About 40% was the inbox reading every record, 25% the catalogue, and 25% the coders' models.

## The catalogue

| option | why not, or why |
| --- | --- |
| A snapshot of its columns at a clean stop | A laptop in a flood seldom stops cleanly, and it would take seconds on the replica's thread |
| **A journal of its rows, saved with each batch of the records** | Chosen. Rows are only ever added. The updates since the batch are taken from the log at a start anyway |

The head has the version vector of that batch and the release's version. If either differs, as after another release has run on the folder, the rows are dropped. So the store's
format is unchanged. They are also dropped when the disk has no room to spare, and at a start when half of them are outdated. A catalogue of under 1 MB is not stored.

## The inbox

The desk notes the length of the log once it has stood still for 3 s and every change has been looked at. A start that finds the same length reads only the records
with unread notices. After any other start it reads every record in the background, as before. A cursor into the log would spare that too, but a client cannot ask for the changes since one.

## Figures

One run each at 2 million records, on a very busy computer. The old program is a release build, and the new a development build.

| | old | new |
| --- | --- | --- |
| CPU until a list answers, with every page asked for at once | 62 s | 6 s |
| The same in wall time | 128 s | 11 s |
| CPU until it is idle, with no page asked for | 112 s | 57 s |
| The data folder | 574 MB | 674 MB, encrypted |

The first gain is the catalogue's. The two parts' shares of the third were not measured apart.

## Not done

The totals are still counted after each start, from the first visit to their page, and the coders' models are still learnt again.

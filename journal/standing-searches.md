# Deriving standing searches from the reports

## The problem

A standing search was a row that the report's form wrote, on that one device. A report from a lost phone, the command line, the API or a file had none, so its family was never told.
Every search also ran again on any news, which could not go on once every report was a search.

## Options

| option | why not, or why |
| --- | --- |
| Have each writer, or the shelter, write a row for each report | It copies a fact, and each new way of filing must remember to |
| List the camp's reports, and run them all on each piece of news | One round of 3,000 reports takes 6 to 8 seconds of CPU, so a match would wait half a minute at a quarter of a core |
| Search the device's index for each new name | Not built. It puts a search on the replica's thread for each row of an import |
| **Follow a feed of writes, and match them in the desk's memory** | Chosen. A search runs only if a write touches an entry that it looked at, or brings a name that agrees with its own |

A row now holds only what the desk alone knows: what it has offered, and what staff have read or stopped. Alerts are worked out from the rows, and are not stored.
At a start the shelter lists its camp's reports, skips the rest of each other device's, and runs every search once. That also covers writes that a crash took from the feed.

## Numbers

These are from a development build on a machine with a load of 50 to 120, so the times are rough. One shelter imported 3,000 reports, and then 30,000 guests, with names drawn from Faker's lists.
An alert was timed from the start of `floodline sighting` until the waiting page had it, for a report from the command line. There were two runs.

| | |
| --- | --- |
| The first search for all 3,000 | 33 and 45 s, with 6.5 and 8.3 s of CPU |
| An alert meanwhile | 0.04 and 0.11 s |
| Idle afterwards | No CPU that could be measured in 21 s |
| An alert during the import of guests, which took about 12 s | 0.04 and 10.6 s |

An alert can be late during an import because writes are matched in the order of their arrival. The imported reports' own matches among those guests were still being worked through 90 s later.

## What went wrong

- The rest after a run was three times its length, up to 20 s. A run that had only waited behind an import then held up the next alert, so a rest is now at most a second.
- A note that arrived in the middle of its person's first run was offered as a possible match for her. A run now leaves anything that is linked to the report to the next run.
- Once other reports had cards, the banner named a protected person on a page for printing. Those pages now have no banner.
- A reunion that was marked elsewhere must end the search, and must not vanish. Its card moves to a page of ended searches, and is announced until it is noted.

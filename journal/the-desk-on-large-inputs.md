# The desk on large inputs

## The problem

The desk's rules were written between every two things: accounts of a person, statuses and dates, guests and their roster. That is easy to check, and was quadratic or cubic. A mistake in a shortcut can leak a protected person, so the plain definitions moved into seeded tests, which compare the two.

The figures are seconds of the device's CPU, from single runs of release builds on a busy machine. They moved by up to a third between runs. "Before" is e25ab54a unless a column says otherwise.

## One person with many entries

| | before | after |
| --- | --- | --- |
| 1,000 sightings: a kiosk search | 3.1 | 0.17 |
| The same, when the person is marked | over 29 | 0.16 |
| The totals | 1.0 | 0.19 |
| The PFIF export | 2.7 | 0.2 to 0.3 |
| The inbox comes to rest | over 30 | 0.3 |

The first column includes some of the inbox's work, which had not ended. The changes were these:

- The order tries each account first against those that are likeliest to be later. It is still defined between every two, so it is linear only for the usual shapes. `news/order/tests.rs` has the plain definition, and counts the comparisons.
- The inbox and the totals work a person out once for a run of changes, and the kiosk screens each set of linked entries once.
- Pages have threads of their own, so a slow one delays neither the links nor the API.
- Pairing statuses with their dates was cubic. With 1,000 concurrent statuses on one record, `Details` took the kiosk from 2.2 to 0.46, the totals from 4.5 to 0.86, and the record's page from 11.9 to 2.6.

**What still grows faster than its input.** With 9,000 sightings, the kiosk took 3.6 and the totals 2.6. The page of a record with 1,000 concurrent statuses is 16 MB. An entry with more than 10,000 links is cut short, and the desk then withholds the person and refuses the PFIF export.

## Imports and exports

These have 5,000 guests on 10 rosters. The import's figures include the work that follows it in the background.

| | 0.3.0 | before | after |
| --- | --- | --- | --- |
| Importing deaths | 10.4 | 11.8 | 2.8 |
| A later sheet that marks them all dead | 15.4 | 22.4 | 6.8 |
| Importing guests with long notes | 3.1 | 6.4 | 5.8 |
| The PFIF export | 3.6 | 1.7 | 1.4 |
| The same, with 100 marks | 2.9 | 2.7 | 1.9 |

Each death was a write of its own, and each write decodes the roster. Edits of different guests now share a write, and are made singly if that is refused.

**Long notes were not won back.** An erasure destroys a write's text whole, so each such guest needs a write. A quarter of that time is sealing, and 14% is decoding the roster for each write. Sharing the write needs several texts in one update, which is a new signed format.

Timing each page with 500 and 5,000 guests found [five that were quadratic](bugs/roster-pages-are-quadratic.md).

## A search from the web

The target was 35 ms among 2 million people, and **it was missed**: 200 misspelt names took 124 ms each before, and 110 ms after, with identical answers. The gain comes from reading each namesake once for a visitor (`KnownHits`), and not once for each person shown.

| share | where |
| --- | --- |
| 50% | Ranking. Each distinct name that is shown needs a search of its own, for namesakes who are dead, children or marked |
| 31% | The replica reading the hits |
| 17% | The desk |

No function has more than 12%. One search through the API costs 7.6 ms, so the target allows about four, and a visitor is shown up to eight people. An index of only the entries that can withhold somebody would avoid the other searches. It was not built, because links and mentions also withhold, so it would be a second privacy rule that could disagree with the first.

## The API

Reads and writes are 10 to 18% slower than at c3f2551, and were left so. The profile is flat. The check that the store's file has not been displaced is 4.6% of a write, and the check for a revoked token is 4.4% of a read. Both fix bugs.

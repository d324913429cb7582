# One estimate of the time

**The problem.** Three wrong answers had one cause, which was that the desk trusted a single clock: [a child or an expired person on the kiosk](bugs/wrong-clock-exposes-people.md), and [news in the wrong order](bugs/far-clocks-misorder-news.md).
[The manual](../docs/clocks.md) describes what was built. It is in `crates/context/src/time`, and the replica only feeds it and publishes its result.

The options below were weighed by reasoning, and only the chosen ones were built.

| question | option | outcome |
| --- | --- | --- |
| How does a reader learn that a stamp is wrong? | Correct the stamp when writing | No. Two devices that disagree cannot tell which is right, and writes made before the contact would keep the error |
| | A note of the doubt in each update | No. It too misses the writes made before the contact |
| | Each reader uses its own measurements | No. A camp that never meets the writer has none, and camps would give different answers |
| | The writer's device publishes a notice | **Chosen.** It covers earlier writes, reaches every camp, and costs nothing while clocks agree |
| How does the notice name writes? | By their stamps | No. After a clock that was years fast is put right, every later stamp would fall inside the doubted span |
| | By their numbers | **Chosen** |
| Shift a doubted time, or widen it? | Shift | No. Nobody knows when, between two contacts, the clock went wrong |
| | Widen, both ways | **Chosen.** It can only turn one account into two |
| Does a device's remembered time count for its own clock? | Yes | No. It came from that clock, so every device would outvote any single peer |
| Does doubt hide expiring records from staff too? | Yes | No. One fast phone could then end families' searches. Only what leaves the desk goes by the latest time |

**Cost.** Each hello gains a time and a flag, which is 6 bytes at today's dates. The estimate is saved in the row of the running time.

It first had a row of its own. The simulator picks damage by a row's position, so that moved the damage in several stories. Two open stories passed by chance, and `loose-write-behind-a-lost-place` broke `Dependencies`, with the same steps as the open story `truncated-shelter-shows-older-than-its-past`. Sharing the row gives each story its old damage again. It fixes nothing about that bug.

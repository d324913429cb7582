# What a device waits for after a repair or a wipe

A device that has lost some of its disk must not show an older version than it showed before. It must also start answering again. The two conflict when the last copy of an update is gone.

## After a repair

A repair that cannot keep the device's view works out from the intact rows what it had shown, and withholds earlier records until the view has that again. The wait used to end 12 hours after the device had met a shelter or a vehicle,
so a timer could produce a wrong answer. Six open bugs were in this code, and we hoped that one simpler rule would replace it.

| rule | result |
| --- | --- |
| Treat the store as a lost disk: keep no evidence, wait for one neighbour's log, and leave the rest to session tokens | Built, and dropped. It failed 11 of the fault tests. In 8 of them a new session was shown an older version, or a shelter stopped doubting a lost "do not disclose" mark, after one damaged disk and one neighbour that was behind |
| Keep the evidence and the 12 hours | Never stalls, but answers wrongly whenever an update takes longer than that to come back |
| Keep the evidence, and let only a person end the wait | Chosen. It passes those tests, and no lapse of time changes an answer |

The cost of the chosen rule is that somebody must run `floodline carry-on` if the damage took the last copy. That happened in 1 of 700 hostile worlds with two losses. In it, a shelter lost a write of its own that it had made while a link was opening,
so it could not know that the write had never left. A client that had made that write was already refused until a person acted. The checker now allows such a refusal only when something that the device had shown is really on no disk within reach.
The lab then tells the device to carry on, and checks its answers again.

We would rather withhold only the records that the missing updates were to. A device knows a missing update only by its id, though, which does not name the record. Keeping a second row for each write would give that for its own writes,
at the price of one more row in every commit. We did not build it.

The second copies of the cache's cut and of the write cursor stay. Without them, any damage to the table of state would hide a lone phone's own records.

## After a wipe

A wiped shelter learns from its own old receipts that it is behind. A receipt is a notice, and notices overtake the log once a link is 5 seconds old. So under load a receipt names positions that no keeper has, and the laptop waited for those until a vehicle came.
It now waits only for the pledged positions that a neighbour in its camp has, or that a vehicle has shown that it has (`catch_up.rs`). A story with 400 writes on a slow radio showed the old fault at each of 19 moments of wiping that we tried.

A second cause showed in a camp of 70. A token that would name over 48 writers named the newest positions instead, and those were lost with the disk, though the phones handed every write in again. We first named the newest 48 writers by id and the rest by position.
That failed the same story, because the keepers were more than 48 writes behind. A shelter's token now names every writer for as long as it fits in a cookie. Beyond about 200 writers it still names positions, and such a session may have to start afresh.

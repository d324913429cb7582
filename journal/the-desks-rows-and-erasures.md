# The desk's own rows, and erasures that can be undone

## The problem

The desk keeps standing searches and the list of writes in rows of its own, which the device's erasure screen does not see. It dealt with an order by deleting from them.
Independent tests showed five faults of that: a verdict and a family's search were lost, and a family was not told that its match had gone. An import had the same fault from the other side, and dropped a death during an order.

## A match that is erased

| option | why not, or what it costs |
| --- | --- |
| Move erased matches to a second list in the row | Every reader would have ignored them with no change. But a drive's backup treats a verdict that leaves `matches` as taken back, and would have written a tombstone for it |
| Filter by a set in memory, and leave the row alone | Whether staff have read the notice must outlast a restart |
| **A flag on the match** | Chosen. Readers go through `Watch::shown`. An order and its undo leave the row as it was, unless staff noted the erasure in between |

A run of a search can overlap an order, and would then take a hidden link for one that was undone. Reading the erasures in every run costs a list of them for each of thousands of searches.
So a run reads them only if it is about to change its row.

## A row that is imported during an order

| option | why not, or what it costs |
| --- | --- |
| Count the row as bad, so that the command exits with 1 | That only warns. The kiosk would still give a dead man's place after the undo |
| Write a stand-in that is a straggler of the erased entry | It would be replicated, and hidden on every release. But the device refuses such a create, as documented, and a hidden stand-in would make living namesakes wait with no page on which to clear it |
| **Hold the row's facts among the desk's rows** | Chosen. Nothing is shown or replicated until the undo. The facts are lost with that laptop, but the report has said that the row was not imported |

None of these was timed, since the choice was not one of speed.

# Folding summaries into the index

## The problem

A pass can bring a shelter half a million summaries, just when families come to the desk. A replica is one thread, and at first it merged each
slice into its rows as it came. On a store of 2 million rows, a commit of 100 scattered rows takes 1.4 ms, of 1,000 takes 33 ms, and of 5,000, which is one
large slice, 115 ms. The target for a read is 20 ms.

## Options

| option | why not |
| --- | --- |
| A second thread that indexes | Reads would see either half a slice, which breaks causal order, or need snapshots. And a seed would no longer replay a run |
| Let the index lag the log, and read as of the index | Then there are two vectors to keep apart in every place that now has one, and a find is later for no reason |
| Smaller slices | Every slice repeats each writer's signature, which is already a third of its bytes |
| **Readable at once from memory, folded into rows in steps** | Chosen |

A read is a row, plus whatever updates to it are still in memory. A step folds about 96 rows and then yields.

Updates must be applied exactly once, and a kill can come between steps. The rows are folded in key order, so three things say where
everything stands: the vector before the batch, the vector after it, and the last key done. At a start, the rest is read from the log again.

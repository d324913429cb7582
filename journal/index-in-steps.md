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

## The rest of the wait

With the index in steps, a shelter at rest answered well within its targets, but during a pass the p99 of a read was still about 30 ms. We timed each part of a turn:

| what kept a client waiting | for | how often |
| --- | --- | --- |
| Unpacking one slice and verifying its signatures | about 25 ms | Every slice of the pass |
| SQLite's checkpoint | 10 to 30 ms | Every 4 MB written |
| Sealing what was loose | about 75 ms | Once, as the pass begins |

Single runs of `floodline-lab device`, on a busy machine, gave these p99s during a pass:

| option | search, read, write |
| --- | --- |
| As it was | 44, 38, 51 ms |
| Verify a slice in steps, and checkpoint at 1 MB | 61, 52, 53 ms |
| The same, and waiting clients get a turn in which nothing is received | 31, 24, 34 ms |
| **Steps and the clients' own turn, with the checkpoint left at 4 MB** | 28, 15, 17 ms |

Steps alone showed no gain, in a noisy run: a request still shared its turn with whatever had been received or had come due, and its answer waited for that turn's commit. Smaller checkpoints only put more requests behind one.
The clients get every other turn at most, so they cannot hold up a pass. The simulator verifies a slice in one go, so a seed replays as before.

Then alternately, three times each, on a machine that ran nothing else:

| | search | read | write | summaries that the pass brought |
| --- | --- | --- | --- | --- |
| Before (`692e0a6`) | 50.5, 52.1, 35.4 ms | 28.5, 36.2, 28.3 ms | 34.4, 33.5, 28.3 ms | 281,026 |
| After (`81c36bf`) | 30.8, 29.0, 27.2 ms | 18.4, 18.6, 20.8 ms | 19.9, 15.2, 17.8 ms | 281,026 |

That is at the target of 20 ms, and not safely under it. The checkpoint and the seal are what is left. A thread for checkpoints would take the first away, and we have not tried it.

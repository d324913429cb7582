# Charging simulated devices for computing

## The problem

A simulated step took no time. So the simulator could not show a hub that falls behind, or a phone that takes in less than its radio carries, although real processes do both.

## The design

With `sim --charge-cpu`, a step takes the time of the work that it did. Its outputs leave when that time has passed, and its inputs wait until then. A sender's next
16 KB also waits for a receiver that is computing. The time comes from counts, so a seed still replays a run on any number of threads.

| work | microseconds | measured as |
| --- | --- | --- |
| A single write that is signed, placed, copied or kept waiting | 320 | A shelter's write among 128 clients |
| A sync | 580 | The rest of the 900 that a write takes alone |
| A read of the index | 420 | A read through the API |
| A search of the index | 14,000 | Among 20,000 records |
| An update that is new to the log | 41 at a shelter, 20 on a vehicle, 34 on a handheld | A backlog of 40,000 summaries |
| A byte received | 0.300, 0.046 and 0.056 | A backlog of 20,000 people with bodies, less its summaries |
| A byte sent | 0.0067 | Decrypting, inflating, hashing and writing a megabyte, as a stand-in |
| A stored summary that is decoded again | 5.5 | A profile |

Those are release programs of `c3f2551` on one core of a busy AMD EPYC. A handheld or a drone is charged five times as much. No real phone was measured.

| option | why not |
| --- | --- |
| Time each step by the wall clock | No run would replay, and simulated devices share work that real ones each do |
| Count signatures and decodings where they happen | Those are inside the checks that devices share, so the counts would depend on which thread came first |
| Charge for each row read | Sending a segment and decoding it read the same row, and differ about seventyfold |

## Results

On the `brook` scenario every find took the same time to a tenth of an hour at each percentile, and `check` passed. Its busiest handheld was charged 30 s in six days, and its busiest shelter 9 s.
No larger scenario has been played to its end with the flag, and it has not been compared with real processes under a backlog.

## What it leaves out

- A real truck or shelter reads 64 MB ahead, and works on other threads. A simulated one does neither, so its passes are pessimistic.
- Walks of memory, such as weighing bundles for a peer, cost nothing. Nor do a start, and a phone's search of its own cache.
- The lab's own searches are charged like anybody's.
- It does not work with `--hosts`.

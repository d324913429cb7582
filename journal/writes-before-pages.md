# Writes first under overload

## The problem

Beside 800 clients, a shelter's pages took 33 s, nothing was refused, and a sighting waited up to 9.4 s. Every page was begun at once, so the replica's queue
held hundreds of searches. A turn answered them all before its sync, and a write's answer left with the last of them.

## Options

| option | why not, or why |
| --- | --- |
| A second queue for writes | Not enough. A write would still wait for the turn that is under way, and the pages would still wait without bound |
| Refusing a request at the replica when it is old | A page makes several requests, so work would be thrown away half done |
| **Admitting whole pages at the door, two for each core** (`admission.rs`) | Chosen. A waiting page holds no memory and has cost nothing when it is refused |
| **At most one search or list in a turn, and none in a write's first turn** (`turns.rs`) | Chosen too. It bounds a write's wait by two of them, whoever asked: the desk's own tasks are not admitted at the door |

A page gives up its place after half a second. Otherwise a few lists that wait for the catalogue after a start would have every other page refused.
At first any number could do so. On a starved computer every page was that slow, they piled up, and with 160 clients their p99 was 10 s. Now only 16 can.
Nobody is refused while 32 or fewer wait, which is more than a camp's own browsers.

The forms for a report and a sighting, signing in, and the page that confirms a write are not queued. Phones queue nothing, since their pages wait for the hub.
Searches that phones send to their hub over links are still made on its replica's thread.

## Figures

These are single runs of a development build at 2 million records, with the folder in memory, on a computer with four to five times as many runnable threads as cores. The shelter got under one core.

| clients | a write's p50, p99 | the pages' p99, with refusals |
| --- | --- | --- |
| 16 | 27, 80 ms | 0.7 s |
| 160 | 40, 107 ms | 2.4 s |
| 800 | 53, 476 ms | 4.8 s, in a separate run |

The target for a write's p99 is 50 ms. It has not been measured on an idle computer, or beside an import.

# The lab: one engine, with a clock for each camp

## The problem

`valley` is 4,100 devices for 14 days, with 1.2 million writes. It has to run many times a day, replay exactly from a
seed, and agree with a run on real processes. A step of one device costs about 90 µs in `creek` and 200 µs in `valley`,
nearly all of it the replica's own work: signatures, searches, compression. `valley` takes 16.6 million steps, so one
event loop would need about an hour.

## What we chose

**One engine over a narrow device trait.** Range, links, faults, people and probes are written once. The simulator and
the real processes even share the code that turns a replica's actions into bytes on links (`Switchboard`). So agreement
is not something that we tune for. On `creek`, the two took 186,226 and 186,257 steps, and gave the same waits to the
tenth of an hour that the summary prints.

**Spells, and no global clock.** Between passes a camp cannot affect another. The plan is cut into spells, each one
group of devices over one stretch of time, and a spell starts when those before it have ended. Threads decide only the
order in which independent spells are played, so the result files are the same bytes on 1 thread and on 8 (a test holds
this). A barrier at every contact was the other way. We did not build it: `valley` has 5,700 such moments, and at each
one all camps would wait for the busiest.

| run | threads | time | CPU | memory |
| --- | --- | --- | --- | --- |
| `sim creek` | 1 | 18.5 s | 16 s | |
| `sim creek` | 8 | 6.9 s | 18 s | |
| `run creek` | 32 | 18.1 s | 56 s | |
| `sim valley` | 32 | 462 s, 77 of them to set up | 3,870 s | 29.4 GB |

All on 32 cores that other work kept at a load of 40 to 80.

**Labels are the one leak between camps.** An edit names its record by a label, whose id another camp's thread may not
have made yet. Waiting for it naively can deadlock, or depend on timing. So a create is given up after 2 minutes, and a
camp that needs a fresh label from elsewhere waits out those 2 minutes in scenario time before it waits for the thread.
The thread that it waits for is then always behind it, so the slowest camp can always move.

**Rumours say when to look.** Asking 40 shelters about 600 probes whenever their logs grow could come to hundreds of millions
of reads. Each timed write also spreads as a bit, at infinite speed, and a shelter is asked only once the bit is there.
That gives the physical limit for nothing: on `valley` it is 49.1 h at p95, as the benchmark's own scorer finds. It would
also hide a leak, so the first look comes before any link has opened, and a write that is already there is counted as one.

**A handheld is searched only when its answer can have changed.** Each search at a handheld costs its hub a whole search, and under a backlog
the lab repeated them for every probe that was still on its way. It now waits until the camp has news, and somebody there may have the record.
On `fork --write-hours 48 --hours 168 --probe-hours 24 48`, with 12 threads and one run each:

| | `d0c3401` | `7277fd5` |
| --- | --- | --- |
| Run time | 234 s | 119 s |
| CPU time | 1,196 s | 1,022 s |
| Traffic inside camps | 1,025 MB | 545 MB |
| Find with no laptop, p50 | 60.5 h | 60.3 h |

The comparison includes every other fix between those commits, and a change to the release profile, so it does not show what this change gained by itself.
[The results](earlier-results.md#one-valley) have the machine and the other figures.

**One socket for a process, not one for each link.** With a socket a link, the lab could never be sure that a device had
gone quiet. With all links, beacons and the clock on one, a step is one round trip. Requests still go through HTTP:
the lab numbers them in a header, and tells the device how many to wait for. The cost is that `run` does not exercise
discovery or TCP. `field`, `pass` and `device` do.

**A kill is a power cut.** Driven devices keep unsynced writes in their own memory, for every fault and not only `power`.
That is stricter, and spares `run` millions of real syncs.

## What went wrong

- A camp that was waiting for a label was looked at again only when some other spell ended, which can be hours of
  scenario later. On `valley-100` as real processes, 2.5 cores were busy. With one idle thread looking every
  millisecond it was 4.4, though the machine's load differed between the two.
- The first leaks that the lab reported were its own. A sampled edit counts as arrived when its record has two updates,
  and a responder who walks to another camp can get a later edit there first. Records edited by walkers are no longer sampled.
- The first "contact with nothing new" cost 3,787 bytes, because receipts for the backlog were still being made.
  The trial now repeats the contact until one brings no summary, body or receipt.

## What limits it

The busiest camp is played on one thread. In `valley-100` it makes a fifth of all writes, at about 15 steps each, so more
cores do not help, and on a crowded machine each wake-up of a process is slow. Devices in one camp could be stepped side
by side, but a write's steps mostly wait on each other, so we did not try. [Where the time goes](where-the-time-goes.md) has a profile.

## Real time

A proxy that delays a TCP stream cannot lose a packet, and hides headers and slow start. So `pass` carries Ethernet
frames between two network namespaces, and the devices are the plain ones of the field.

| `floodline-lab pass`: 30 s, 2 Mbps, 100 ms, 200 processes | first useful byte | useful share |
| --- | --- | --- |
| no loss | 0.91 s | 89.2% |
| no loss | 0.75 s | 90.3% |
| 1% loss | 0.72 s | 88.1% |

In the second run, the air was full from the third second, but for two dips. IP and TCP headers, acknowledgements and bookkeeping took 5.5
to 6.3% of what was aired, and 8% with loss. The rest is the start: hearing a beacon, ARP, TCP's handshake and then ours. [What was done about it](short-contacts.md) came later.

# Phones that return together

## The problem

A phone that is alone becomes its own hub. When an access point restarts, a camp therefore comes back as one hub for each phone. With 60 real
processes on a shared radio of 250 kbps, nothing was custodied in 2 minutes. The same phones, arriving 3 seconds apart, had no trouble.

Three things grew with the square of the camp, or filled the radio:

- Every hub dialled every other hub that had not stepped down within 3 seconds.
- Every device answered each new or changed beacon with a datagram of its own.
- 200 beacons, each sent 2.5 times a second, are more than 250 kbps can carry.

## What was tried

Each row includes those above it. Every figure is from one run of a development build, on a heavily loaded machine. Each phone has one sighting of 1 to 3.8 KB.
The parts of the first row were not measured separately.

| change | 60 phones, 250 kbps | 200 phones, 250 kbps | 200 phones, 500 kbps |
| --- | --- | --- | --- |
| A hub that will step down links only to its successor. In a crowd, beacons are not answered, lone hubs fall silent, and each takes a turn by rank, 150 ms apart | Custodied in 2 minutes | 82 hubs after 2 minutes, nothing custodied | Not run |
| One dial at a time, only to the best hub, at a random time in a window of 250 ms for each hub heard, which doubles after a failure | Custodied in 51 s | One hub at 105 s, but not the laptop. Nothing custodied | 104 not custodied. The laptop stepped down at about 37 s |
| A shelter does not step down for lacking only what a member numbered for itself | Not run | Not run | One hub at 37 s. 37 not custodied |
| The window is 600 ms for each hub heard, and at most 75 s | Not timed | One hub, but 197 not custodied | All custodied in 78 s, and no packet dropped after the first second |

Turns by rank failed because a crowd jams its own beacons. Each phone counted only part of the crowd, so the turns were too close. After one failed
dial the laptop was doubted, and phones dialled each other and the repeaters, some 50 times a second, for the rest of the run.

We first guessed that a join costs 4 KB. With its sighting on three disks it costs about 18 KB. When phones join faster than the radio can serve
them, the cost rose to about 30 KB, so a longer window finishes sooner.

## What it costs

A lone hub listens for half a second before it joins. Among more than 16 hubs, a phone waits up to 75 seconds for its turn even on a fast radio, and
no vehicle hears it until then.

The first threshold was 8 hubs, with silence even beside a vehicle. In a camp of 10 phones that are awake 3 seconds in 30, one sighting of five then missed
three passes. We think that a phone woke to the others' stale beacons and fell silent, but did not confirm it. With the present rules all five got through, in one run.

## What is left

200 phones need about 3.6 MB, and 250 kbps carries 3.75 MB in 2 minutes. That camp agrees on one hub, but its writes are late. Cheaper joins would
help, and so would a hub that admits phones at the pace of its radio.

## Tests

`crates/lab/tests/lab/gathering.rs` has 200 simulated phones. The simulator charges nothing for packet headers or repeated beacons, and loses no packet,
so the old code passed at 31 KB/s and at 12 KB/s. At 10 KB/s it left all 200 sightings uncustodied, and the test uses that rate.

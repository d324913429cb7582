# The first and last bytes of a pass

**The problem.** A contact with nothing new cost 1,161 bytes, against 1 KB. A real 30-second pass was 89.2 to 90.3% useful, against 90%.
We made `floodline-lab pass` say where the rest went before changing anything. All figures here are from a machine with more work than cores.

## Nothing new

| | handshake | bookkeeping | scores | in all |
| --- | --- | --- | --- | --- |
| Before | 582 | 409 | 170 | 1,161 |
| A founder sends its number, since every member has its certificate | 314 | 391 | 170 | 875 |
| A fingerprint of the answers that each side could offer | 314 | 116 | 170 | **600** |

The bookkeeping had been each side offering the other the answers that both had, so it grew with the number of open asks. A device that joined
later still sends its certificate, which costs about 140 bytes, and more if a shelter enrolled it.

## A full pass

With 4 devices in the camp, one run each, before the changes to the start. The machine's own congestion control was BBR.

| | useful | with 1% loss | acknowledgements | idle air |
| --- | --- | --- | --- | --- |
| BBR | 90.5% | 88.3% | 1.6% | 4.2% |
| CUBIC, the usual one | 91.6% | **62.7%** | 2.0% | 2.6% |
| CUBIC, reading every 35 ms | 92.4% | | 1.1% | 2.7% |
| BBR, reading every 35 ms, with a small window | 90.3% | | 0.7% | 5.0% |
| BBR started afresh every 8 s, reading every 30 ms, and the new greeting (three runs) | 92.1 to 92.4% | 91.3% | 0.7% | 2.5 to 2.8% |

We had blamed the headers. But the idle air was as large, and two fifths of it was BBR stopping every 10 seconds to measure the round trip. And our figure for a lossy radio
had been good only because this machine happened to use BBR. So a link now asks for it, and puts off its pauses for the first minute. TCP and IP headers, 3.4%, stay.

**That pacing took a run of answers for a backlog.** A handheld that read records through its hub without a break got the first 300 in 1 to 3 ms each, and the rest in 31. We suspected the disk, since
each is now kept as a loan, but `strace` showed the link sleeping. A pause now ends when its own side sends something, and they stay at about 1 ms. With 4 devices, acknowledgements went from 0.72 to 0.74% of a pass.

**The start.** The fingerprints moved into the handshake, so the dialler opens the exchange with its last handshake message, and summaries flow half a round trip
sooner. A hub seals when it first hears a vehicle, not when it is greeted, which had held it up 75 ms. A vehicle that hears nobody announces every 100 ms.
We did not build Noise IK with the vectors in its second message. It would save another 50 ms, but a replayed first message would draw kilobytes from a hub.

With 200 devices: 92.0, 93.1 and 93.1% useful, the first useful byte at 0.57 to 0.60 s, and 89.8% with 1% loss. What is left of the idle air is the start,
and one round trip between the last summary and the first parcel.

**Passes of under 2 seconds** were at least 93.1% useful in the simulator, on `valley-1000 --short-passes --write-hours 40 --hours 60 --records 30000 --handhelds 450`.

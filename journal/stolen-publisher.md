# A stolen publisher cannot hide an edition

[Cores](cores.md) have since replaced editions. This entry describes the earlier design.

**The problem.** A witness stops a publisher from forging an update. But a publisher could have two sound editions signed for one position of its stream.
A device that took the first never asked for the second, so one stolen laptop could hide any of its district's news from it. The promise allows that only if one ruling undoes it.

## Options

None of the first three was built.

| option | why not |
| --- | --- |
| After a revocation, the successor publishes the thief's spans again | The victims have taken later updates of the same writers, so their high-water marks cover the hidden ones. Applied late, a hidden value would also come back beside the edit that replaced it |
| A log refuses an edition whose cut leaves a gap | A camp that writes nothing more leaves no gap. A log that did refuse would stop for good, since it cannot ask for the other branch |
| A stream is named by a hash of its first edition | The name has 32 free bits, and a thief finds a collision in about 65,000 tries |
| **Each stream has one witness, which signs one draft for each position** | Chosen. Nothing is hidden, so nothing has to be undone |

The stream's name holds 15 bits of the witness's number. The witness checks that, and receivers do not, so editions that are already stored stay valid.
It keeps a row for the drafts that it has signed until its log has their editions. A publisher that gets no answer starts a new stream.

**A wrong guess.** That seemed enough. But a hub signs ordinary segments alone, so the publisher could put one of those at the edition's position.
A stream of editions is therefore named after an alias of its publisher, from a range of numbers that no device has. No ordinary segment verifies under an alias.

## Costs and limits

- A publisher has one stream for each witness in a run. A town with phones keeps one witness. A lone laptop has a stream for each vehicle that witnesses for it. The cost in bytes was not measured.
- A name has 17 random bits in place of 32. If a publisher and its witness both lose their disks, and publish before either has caught up, each of their earlier streams has one chance in 131,072 of being used again.
- Two stolen devices can still forge or hide news, and no ruling undoes that. [The threat model](../docs/threat-model.md#stolen-vouchers) lists what remains.

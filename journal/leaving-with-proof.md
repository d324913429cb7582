# Destroying a key takes a proof

**The problem.** A tester, a model, showed five ways in which the tools that end an operation lost a report or an erasure, and three in which recovery tools skipped what an erasure hid. Each tool had its own idea of what a device holds.

**The rule.** `Leaving::permit` walks the signed copies, the texts in remains and addenda, the cache, the index and the rulings. It returns a `Dispensable`, or the items that it objects to. Only a `Dispensable` lets a folder give up its key.
The options below were weighed by reading. Only the chosen ones were built.

## A cache, when there is no archive

A merged record does not say at which positions its updates are, and receipts speak only of positions.

| option | verdict |
| --- | --- |
| Require three receipts for the cache's whole version vector | That vector always has the camp's newest writes, and an idle member keeps only some volumes of receipts. A volunteer could never leave a busy camp |
| Trust the cache's witnesses unless all are declared lost | It covers the tester's case, but not the same flood before anybody has ruled |
| Also use the flag that says leases may be last copies | A hub sets that only when a vehicle's contact begins, so a quiet camp never does |
| Also record that the last hub joined has not refreshed the cache | Chosen, with the witnesses. A hub refreshes a cache only if it has all that the cache has. Receipts are the fallback |

A phone whose whole camp has drowned, and that has met no device since, still passes. It has no way to know.

## Rulings

Notices have no receipts. But each link begins with a list of the notices that the peer has, so a device records which of its own rulings a shelter or a vehicle has listed. Recording that a ruling was *sent* was rejected, since a cut link loses it.

The file `operation.ended` had to stay readable by release 0.3.0, whose signature covers a fixed layout. So the erasures follow it as a trailing field with a signature of their own.

## Hidden writes

| option | verdict |
| --- | --- |
| Give administrators the unscreened list | It shows an erased person's values to a client, and puts them in archives |
| Write again only the visible part | An undo would then show the guest without her edit, while the write counts as done |
| Refuse until the erasure is decided | One guest's order blocks another's check-in, and a held-back sighting of an erased person could never be decided |
| List the write by its id, and let the device complete it | Chosen. The stand-in does what its original would have done on arrival |

## Many texts

The wire format is frozen, so a shelter can only ask for texts by id, in one notice of at most 512 KB. A bulk list takes a third of that. The first guess was that vehicles had to carry everything. But a shelter already takes every bundle on a drive, with no limit but its disk, so the command points there.

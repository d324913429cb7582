# Witnessing an erasure

## The problem

A confirmation is final once a vehicle or a second shelter that knows of no undo has witnessed it. [Testers made undone erasures final](bugs/witness-with-partial-knowledge-overrules-an-undo.md) with a drive, a repair and a wipe.
In each case "I know of no undo" came from a device that had not finished listening, or had forgotten.

## Options

These were weighed on paper, except for the last.

| option | outcome |
| --- | --- |
| Wait for a peer's `Drained` or a whole drive, and leave orders to others after a known loss | Kept, but not enough. It was our first design, until we saw that an older disk is seldom a *known* loss. Rulings cross a link first, so a peer that holds any notice which the device made after hearing the undo has the undo too. The peers that matter can only return notices from before it |
| Only the orderer witnesses | Rejected. An erasure would never become final once its camp had drowned, and the orderer can be wiped too |
| After any start, witness only once every surviving shelter has been heard | Rejected. Devices are switched off at night, and in a large fleet none meets every shelter |
| After any start, witness only once the orderer has been heard | Rejected. It proves nothing about an undo by a third shelter, and it needs a stored list of who has been heard |
| **Three grounds: running since the order, seconded by another possible witness, or the orderer itself** | Chosen |

The second ground rests on the documented race: an erasure is final unless the undo reaches every possible witness first. A peer that could be the witness, and has told all that it knows with no undo in it, shows that this race is lost already. So the device's own memory no longer matters.

The first ground compares the order's time with the start of the run, and also requires that the order was not on the disk at the start, and that no loss is known. A wrong clock alone therefore destroys nothing: it takes a wrong clock and an unnoticed loss together.

The third ground is needed where there is no second witness, as in a fleet of two shelters, or one that only drives connect. A wipe shows when the orderer's own notice comes back, and a repair is known. For an older copy of the folder the host keeps the undone ids outside it.
[An older image of the orderer's whole disk](bugs/older-disk-vouches-for-its-marks.md) remains.

## A careful witness is not enough

A device passes each ruling on as it arrives. A laptop that read a confirmation from a drive's first box would hand it to a linked truck, which had heard the laptop out long before, and would witness it.
So a drive's confirmations wait until its other notices have all been tried. For the same reason a link sends confirmations after revocations, and a device witnesses only at the end of a poll, when it has taken all its inputs.

## The checker

The judge used to allow destruction once shelters had been *asked* to order and to confirm, whatever they answered. It now takes the answers, and in the simulator it also sees each undo and each witness's notice as they are committed.
`floodline-lab hostile --crossed-undos` adds erasures whose undo reaches everybody but the confirmer, after which a witness is wiped, rolled back or damaged, or reads both from a drive.

We put the old bugs back, as the planted bugs `witness-part-of-a-drive` and `witness-with-no-ground`. The judge caught the first in 23 of 50 such worlds.
It caught the second in none of 50 at first, because the confirmer's own phones told it of the undo, and it then refused to confirm. The worlds now switch off its whole camp, and 6 of 50 with two losses catch it.

As the fix grew, we played 4,024 worlds with `--crossed-undos`, `--erasures` or both, some of them harsh, with tiny disks or with districts. None broke `Hidden` or `Destroyed`.
Four broke other clauses, and break them on 0.3.0 too. They were looked at later, as the links tell:

| world | clauses | what it looks like |
| --- | --- | --- |
| `--tiny-disks --erasures`, 3009, and one with crossed undos | `Survives`, `Dependencies` | [A shelter is truncated](bugs/truncated-shelter-shows-older-than-its-past.md) just after it has shown an update whose only other holder is lost |
| One with crossed undos and two losses | `Identical` | A full phone of 468 KB that has changed camp [ends with an older copy](bugs/full-phone-misses-one-small-edit.md) |
| One with districts and a headquarters | `Arrives`, `Identical` | The standby headquarters [never shows most writes](bugs/standby-dialled-only-by-phones-stays-empty.md) |

The worlds with crossed undos have been drawn differently since, so their seeds are not given.

# A handheld that has shown what no log has

## The problem

A hub [gives up on places](bugs.md#places-that-are-lost-for-good) that went with all their witnesses. It then started every waiting pocket afresh from its own log, so a handheld that
had shown a lost update showed an older version, and threw away the last copy of the newer one.

We had filed that under "more than 2 losses". It takes one: a laptop is wiped while its camp's handhelds are too full to be keepers, and a week goes by
(`mended/pocket-goes-back-after-a-week.story`). No hostile world had shown it, because they all ended after two days.

## Options

| | outcome |
| --- | --- |
| Hand the lost updates back to a log | Rejected unbuilt. A pocket has merged records and no signatures, so any handheld could forge anyone's values. And a log cannot take a writer's third update without the first two |
| Join the two copies of each record | Rejected unbuilt. It needs each editor's share of the version and of every count, and busy records have more editors than a record can name. It does nothing for records that were shown and not kept |
| Go on, and say "unavailable here" for whatever has ever been shown | Rejected unbuilt. That takes in the device's own rosters, for good. And any record at all may be among what the lost update depended on |
| Never go on | Right, but the handheld can never search again |
| **Never go on by itself. A person may tell it to (chosen)** | Below |

## What was built

The hub tells the member which of its places it has given up on. The member keeps to its pocket, which [vehicles go on refreshing](rescuing-pockets.md), and says so in its status.
A handheld that had shown nothing lost is started afresh as before, and nobody is asked.

`floodline carry-on`, or a button on the desk, lets it go back, over those places only. In the same commit, each lost value in a record that it keeps is written again as its own edit.
That edit replaces only what the lost one had, so a value written meanwhile stays beside it. `crates/lab/tests/lab/carrying_on.rs` plays this for a drowned laptop's edit, and for a lasting report that lost all three holders.

## Wrong guesses

- **That a device's last write implies all that it had shown before.** That is why `Seen` starts again at each write. But a hub that has given up places the write without its past, and every log then
  has the write and takes it for proof. The first fix left seed 5000436 going backward for that reason. A pocket's past now takes in that of each write in its outbox, and of all that have left.
- That this can be forgotten once a hub has served the pocket. A review saw that a lasting write can outlive that hub, and `mended/lasting-write-outlives-its-past.story` then showed it. It is now only shortened:
  beyond about 48 writers, the frontier of a pocket that a hub has served stands for it.
- That the pocket's copy is what the device last showed. Its newest writes lie on top. A review found that a lost value came back beside the device's own later one, and that a count, written again, swallowed an amount
  that was still in the outbox. Each edit is now worked out from the record as it was shown, and as it is once the pocket has gone back.
- That writes settle in order. A report can leave the outbox before an earlier edit, so a lost write may come after any that are left.
- That any refresh means that the loss is over. Between two hubs a keeper serves itself, from a log that counts the lost places, and that undid the person's word.
- That five worlds failed because a revoked device had the last copy. In the one that we traced, the revocation had been wiped along with its shelter. The hub was rightly waiting for a drone that nobody had reported.

## Numbers

`floodline-lab hostile --aftermath` now heals for nine days and then plays on. With `--tiny-disks`, none of 600 worlds with two losses broke a clause, and 1 of 1,500 with many.

## Why it cannot mend itself

For a record that it did not write to or about, it does: a day after showing it, the handheld says "unavailable here". What is left is a record R that it wrote to, and has shown with an update *u* that no log has.

1. It must keep R readable, and never without *u*. So only the shelters can move.
2. Anything that it writes now depends on *u*, since it has shown *u*. A shelter that showed the value written again would show an update before one that it depends on. And *u* is only given up for lost, so an amount might count twice.
3. So the shelters need *u* itself, signed, with all of its own past that they lack, in any record. That is a log. Had the handheld had room for one, it would have been a keeper, and *u* would not be lost.

Giving up on *u* therefore breaks order whoever does it, and we leave that to a person. The one way to keep every promise is never to show a member anything that is on fewer than three disks, even where
its camp has no third disk with room. Full handhelds beside a working laptop could then search only between a vehicle's pass and the laptop's next news. We did not build that.

It takes the loss of every log that has *u*, where a revoked device counts as lost:

| when *u* was shown | losses |
| --- | --- |
| Two other devices in the camp had room for summaries | 3: the hub and both keepers |
| One had | 2, unless that one is the handheld itself, which then has *u* |
| None had, and the hub was a handheld | 2: it shows nothing until a vehicle has it too |
| None had, and the hub was a laptop | 1: the laptop, before a vehicle comes |

Add one for each vehicle or shelter that has taken *u* since.

## What it does not mend

- Until a person acts, the handheld's copy differs from the shelters'. The promises of order and of convergence cannot both be kept there, and we keep order.
- A *write* that depended on what was lost is still placed without it, with nobody asked. Asking its writer would be strict, but a sighting would then never be found if that phone was lost or never looked at.
- Text that the pocket never had is not written again, [but for a name in it](bugs/carry-on-drops-text-that-was-only-read.md).

Two handhelds that carry on at once both write a value again, and [it shows once](bugs/carry-on-drops-amounts.md).

# A vehicle's large burst is late to its third disk through a repeater on a slow radio

Status: fixed

**How it showed.** Hostile world 141300053, with `--patchy --tiny-disks`, also at `ce75612`. A drone that cannot hear the laptop writes 32 texts of 30 KB at once, on a radio at an eighth of its speed. The last of them miss the 2 minutes. Nothing is lost.

**Cause.** Each text crosses the radio twice to reach the laptop, and then goes to both keepers. A hub hushes its camp and makes just three copies only for its members' fresh writes, since a vehicle does not tell it the age of its own.

**What was tried.** We [took out the copies that crossed for nothing](third-copy-is-late-through-a-repeater.md), which is enough for 19 such texts, but not for 32. Telling the hub the ages needs a change of protocol.

**Fix.** A vehicle now asks the hub of a camp that it stays in to [relay its writes](../writers-own-their-copies.md), as a member does.

**Test.** `crates/lab/tests/stories/mended/megabyte-through-a-repeater-on-a-slow-radio.story` fails without the fix.

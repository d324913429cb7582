# After damage that erases its history, a device shows a new session less than its past

Status: a limit of the model

**How it showed.** In the simulator, the story `loose-write-behind-a-lost-place` broke the Dependencies clause with seeds 2, 3 and 6 of the first 16, and so did the plain hostile worlds 895 and 1177.
In 1177 it is the repaired phone's next write that lacks the dependency. Seed 15 of the story failed for another reason: the checker ignores a `carry-on` at the end of a run.

**Cause.** The truncation takes nearly the whole disk: 88 to 608 bytes of rows were left in the three runs that were traced. No row then says what the device had shown. It refuses an old token, but serves a new session from what its neighbours have.
This is [the past that no peer in range remembers](past-that-no-peer-in-range-remembers.md), and `docs/promises.md` treats it as a lost disk. The checker asks more: it holds every repaired device to all that it had shown, whatever the damage has spared.

**Why it stays.** Take a second run in which the lost updates were never made or shown. The truncation leaves the same rows, and the neighbours say the same. The device could wait for `floodline carry-on` after every such repair, but would then refuse reads when nothing is lost, which the Running clause forbids. A second copy of what it had shown only moves the limit, since a cut can be at any length.

**A related gap, now fixed.** `Evidence::gather` took a disk with no trace of another device to have shown only its own writes, even if the damage had taken those traces. Such a device showed its own records at once, without others' edits. A lack of traces now counts only if the state or the notices are whole, and otherwise the device waits for a neighbour's whole log. A device that has never met another and loses part of both tables therefore needs `carry-on`. If the store's tally of its tables is lost too, a table that still has rows is taken as whole, since a lone laptop would otherwise withhold records that are all intact. The gap remains if such damage spares some rows of those tables and takes every trace. The test is `a_laptop_whose_damage_took_every_trace_of_other_devices_waits_for_a_neighbour`.

**It also breaks `Survives`.** Hostile world 3009 (`--tiny-disks --erasures`) and a world with crossed undos shrink to the same two losses: a shelter shows an update, its writer is destroyed, and the shelter is truncated. Both pass without either loss, and with a wipe in place of the truncation.
The repaired shelter's next write is shown in other camps without the lost update, and a phone's edit that follows it becomes lasting. The checker counts the lost update in that edit's past, so it reports `Survives`, with `Availability` or `Dependencies`. The marked edit itself is shown at the shelters, and no marked write is lost.
We did not read the rows that were left, so we do not know whether the shelter had forgotten the update, or left it out as one that may have been on its disk alone. The open story `mark-rests-on-what-a-truncated-shelter-had-shown` shows this, with 12 of its first 24 seeds. Another 9 show [an edit without its create](edit-is-shown-without-its-held-back-create.md).

**Attempts.** [Two attempts](../attempts/order-after-heavy-damage.md), waiting for `carry-on` and closing that gap, left both stories failing.

**Test.** The open story `truncated-shelter-shows-older-than-its-past` is expected to fail. `truncated-phone-writes-without-its-past`, which is cut down from world 1177, was mended by [the rule for a device's own lost writes](write-overtakes-its-writers-lost-write.md).
World 895 passes since the gap was closed, and the sweep of 2,000 worlds no longer waives a clause in it.
Later changes made 1177 pass and 1228 fail. World 1228 shrinks to a truncated shelter and a wiped phone, and has not been traced further. Changes of timing have since made it pass, with no fix, and the sweep no longer excuses it.
It failed again when writers began to store confirmed positions, and was then traced. The shelter does withhold its records, until the lab tells it to carry on among the closing requests. The checker ignored that `carry-on`, and demanded an update that no disk had. It now gives up just those updates, and still demands any that survive.

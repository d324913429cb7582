# A repaired phone's writes are held back for an update that is gone, even after it carries on

Status: fixed

**How it showed.** Hostile world 882299 broke `Arrives` and `Running`. It has two losses in a camp of two phones: one is damaged, and the other is wiped. The damaged phone's next edit reaches a shelter, which never shows it.

**Cause.** [A write after a repair depends on what the phone had shown](write-after-a-repair-forgets-what-was-shown.md), and here that is gone everywhere. The promise of order requires the write to be held back, as it would be on an undamaged phone.
The checker ended the phone's past with its session, and so expected too much. The phone had a fault too: `carry-on` ended only its wait, so every later write was held back as well.

**Fix.** `carry-on` now ends that past. Once the phone has met a shelter or a vehicle, it also writes the held-back writes again, flagged. **Until a person runs it, or rules at a shelter, they stay held back.**

We considered letting a new session forget the past, as on a wiped phone. That shows a write before its dependency after one loss, to avoid a wait after two.

The checker excuses a repaired phone's unmarked write if another device's update that the damaged disk had shown is on no disk within reach. The excuse ends when the phone is told to carry on.
What the phone then writes again is judged as its original would be.

**Test.** `a_repaired_phone_that_carries_on_has_its_held_back_and_later_writes_shown`, in `crates/replica/src/salvage/wait/tests.rs`. The story of this name now expects the write not to be shown, and `held-back-write-arrives-after-carrying-on` goes on until it is.

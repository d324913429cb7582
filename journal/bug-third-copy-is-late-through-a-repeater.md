# A third copy can be late when it has to cross a repeater

Status: open, not tried

**How it showed.** Three hostile worlds with `--patchy` broke `ThreeDisks`, at `98ac347` and since. Nothing was lost. In 120061152 a write stayed on two disks for as long as a phone hung, which was nearly 5 minutes. In 120035128, with `--tiny-disks`, the last of a drone's 19 long writes missed the 2 minutes on a radio at an eighth of its speed. In 120071018, a drone that cannot hear its camp's hub wrote after a long hang, and the write was still on its disk alone 6 minutes later.

**Cause.** In the first, the only phone with room has just been made a keeper, and reaches the laptop through the phone that hangs. It keeps that link until the hang ends, though another phone could repeat for it. In the second, the drone cannot hear the laptop, so its writes probably cross the radio more often than there is time for. That was not traced further, nor was the third.

**Fix.** None has been tried.

**Test.** The stories `keeper-behind-a-hung-repeater`, `burst-through-a-repeater-on-a-slow-radio` and `parked-drone-wakes-deaf-to-the-hub` in `crates/lab/tests/stories/open`.

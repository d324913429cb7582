# A full phone's writes stay saved where only drives come

Status: fixed

**How it showed.** World 31100065 of `hostile --harsh --tiny-disks` broke `Running`. Five other devices had a write whole, and its writer still called it *saved*.

**Cause.** The phone was its own hub, and had no room to place its writes. Another hub placed them from a drive. A vehicle would have named the positions, but a drive brings only the segment, and no receipt can be matched to a write with no position.

**Fix.** A full hub looks in its log for the writes that it has refused, and tells their writers the positions of those that have reached their shelters.

**Cost.** It opens the segments that have such writes. This was not measured.

**Test.** The story `full-phone-hears-of-its-marks-by-drive`.

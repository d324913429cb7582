# A full phone's writes stayed saved, though three disks had them

Status: fixed

**How it showed.** An independent tester, a model, traced it in a hostile world. A full phone could not place its own writes. A drive took them to a truck and a shelter, and brought their segment back. While the fleet's other shelter was out of reach, the phone never learnt their positions.

**Cause.** A full hub reported the position of a write that it had refused only once the write was lasting.

**Fix.** It reports the position once two devices have pledged the write, one of them a shelter, since the writer's own copy then makes the third (`hub/refused.rs`). Reporting it for any one holder would be unsafe. A write with a position is no longer put on drives, so if that holder were lost unnoticed, the write would stay on its writer's disk alone.

**Cost.** None that is known.

**Test.** The story `mended/full-phone-never-learns-its-positions`.

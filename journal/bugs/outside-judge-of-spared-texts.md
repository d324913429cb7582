# An outside judge takes a guest's spared note for a broken promise

Status: open

**How it showed.** The independent testers' cases `record-valley-one-shelter`, `-two-districts` and `-divided-under-load` held on 0.3.0, and now report P43. The first did so in 4 of 9 runs.

**Cause.** A reply now lists in `spared` every text that its edit left, including a guest's long note. Release 0.3.0 left those too, and did not list them. The cases' judge admits only the field `text` there.
We traced 12 violations. In each, the note was long and that device had never shown it, so leaving it is what docs/api.md says.

**What is left.** One more violation was on the field `text`. Its record was not kept, so it has not been traced, and it may be a real fault: an edit that leaves a text which it should have replaced. That would lose nothing, and would show as a dispute. The judge has not been changed.

**Test.** There is none in this repository.

# A text that came by drive was not sent to the waiting family

Status: fixed

**How it showed.** In an independent test of custody, a border truck took only the summary to the camp that had reported the person missing. A text that had come by truck crossed on the same trip.

**Cause.** Only the radio's path told the matcher, the district's completion and the thinning of edits that a bundle had arrived.

**Fix.** The radio, drives, handovers and repairs all call `note_bodies`.

**Test.** `a_text_that_came_by_drive_is_pushed_to_the_waiting_family` in `crates/replica/src/inventory/tests.rs`.

# After a lost disk, a phone's own text can stay pending though its hub has it

Status: fixed

**How it showed.** An independent test under load found that a restored phone, whose hub had had to send for its text, still lacked it minutes after it came.

**Cause.** A hub did not tell a member when a body that it had asked for came. The phone asked again every 30 minutes, and after a first fix every 20 seconds, so one that left between two questions went without.

**Fix.** The hub remembers which bodies each member awaits, and tells it within half a second of their coming. The member asks for them at once. The 20-second questions are gone.

**Cost.** One new link message.

**Test.** The stories `own-text-comes-after-the-listing` and `own-text-comes-just-before-leaving` in `crates/lab/tests/stories/mended`.

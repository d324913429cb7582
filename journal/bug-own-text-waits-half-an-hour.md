# After a lost disk, a phone's own text stayed pending though its hub had it

Status: fixed

**How it showed.** An independent test under load found that a restored phone, whose hub had had to send for its text, still lacked it minutes after it came.

**Cause.** The phone asked again only every 30 minutes.

**Fix.** For the first day it asks every 20 seconds.

**Test.** The story `own-text-comes-after-the-listing` in `crates/lab/tests/stories/mended`.

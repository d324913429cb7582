# After a lost disk, a phone's own text can stay pending though its hub has it

Status: open, tried

**How it showed.** An independent test under load found that a restored phone, whose hub had had to send for its text, still lacked it minutes after it came.

**Cause.** A hub does not tell a member when a body that it asked for has come, and the phone asked again only every 30 minutes.

**Fix.** For the first day it now asks every 20 seconds. That mends the simple case, but the independent test still fails, and we have not traced why. A phone that leaves between two questions also goes without its text. The hub should send the body when it comes.

**Test.** The story `own-text-comes-after-the-listing` in `crates/lab/tests/stories/mended`, and `own-text-comes-just-before-leaving` in `crates/lab/tests/stories/open`.

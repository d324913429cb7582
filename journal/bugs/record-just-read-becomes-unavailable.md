# A device called a record unavailable just after it had read it

Status: open

**How it showed.** An independent record of clients in two districts, under load and faults, had one such answer at `f216b474`. The same case held once each at `e03c634` and `c37f27d2`. Its timing varies, so this may or may not be new.

**Cause.** It has not been traced. `a1a4e61e`, which changed how a hub serves a phone's cache, is the first suspect.

**Fix.** None has been tried.

**Test.** The repository has none yet.

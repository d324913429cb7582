# A phone that died during a laptop's sleep was last heard "just now"

Status: fixed

**How it showed.** An independent test of the links paused a laptop for two minutes, and killed a phone meanwhile.

**Cause.** An absence was dated by the moment at which the link was found closed.

**Fix.** A device notes every 30 seconds that it is awake. A link that closes within two minutes of a sleep is dated by the start of that sleep.
Dating it by the last message was written first, and withdrawn: an idle link has only TCP's probes, so a phone that had been in range for hours would have seemed long gone.

**Cost.** One more timer, every 30 seconds. Its effect on a battery was not measured.

**Test.** `a_phone_that_went_during_a_sleep_was_last_heard_before_it` in `crates/node/src/last_heard.rs`.

# Settling an old dispute made it the latest news

Status: fixed

**How it showed.** In an independent test of the desk, staff pressed *Keep this one* on an old sighting's status. The kiosk then sent the family to that sighting's place, and not to a later one.

**Cause.** Settling writes the value again, and the entry took its time and its label from that write.

**Fix.** Settling a status or a place also writes `kept/FIELD`, with the time and the update of the value that was kept, and the entry goes by that.

**Test.** `settling_an_old_dispute_does_not_make_it_news` in `crates/lab/tests/desk/telling.rs`.

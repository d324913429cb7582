# A linked sighting that was not on the device was passed over in silence

Status: fixed

**How it showed.** In a camp with no laptop, a report was linked to a sighting that the phone had no room for. Nobody was alerted,
nothing was sent for, and the kiosk said "Missing". It was found by an independent test of the clients.

**Cause.** An entry that could not be read was dropped from its person, as an expired one is.

**Fix.** `Graph::absent` gives such entries. A standing search alerts to them and sends for them, the person's page and card lead
to them, and the kiosk says "Ask at the desk".
An entry of which the device has only its own verdict is still absent, as an independent test of the fix showed that it must be.

**Test.** `news_that_is_linked_to_a_report_and_is_not_here_is_never_passed_over` in `crates/lab/tests/desk/telling.rs`.

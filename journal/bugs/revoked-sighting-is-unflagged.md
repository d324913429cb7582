# A revoked phone's sighting had no flag on cards or in exports

Status: fixed

**How it showed.** Another fleet's kiosk gave its place. It was found by an independent test of the clients.

**Cause.** Only the record's own page read the flag.

**Fix.** Every line of news has it, and an export gives such news as unconfirmed. A revocation does not give an export a later version, so a fleet that already has the note may keep it.

**Test.** `news_from_a_revoked_phone_is_flagged_on_cards_and_is_unconfirmed_in_another_fleet` in `crates/lab/tests/desk/latest.rs`.

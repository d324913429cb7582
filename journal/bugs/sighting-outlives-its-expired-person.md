# A sighting about an expired person stayed on the kiosk

Status: fixed

**How it showed.** The report was hidden, and the sighting still gave her name and place. It was found by an independent
test of the desk.

**Cause.** Only a record's own `expires` was looked at.

**Fix.** `Graph::shown` also hides an entry that is `about` an expired one.

**Test.** `a_sighting_about_somebody_who_has_expired_is_hidden_with_them` in `crates/lab/tests/desk/telling.rs`.

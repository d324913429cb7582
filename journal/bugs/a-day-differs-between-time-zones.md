# A stated day meant other hours in another time zone

Status: fixed

**How it showed.** An independent tester, a model, logged a death at 03:00 in UTC+6, and "alive" on that day with no time. The camps showed both. A shelter in UTC exported the man as alive.

**Cause.** A day was stored with no offset, and each device read it in its own zone.

**Fix.** The desk, the tray, imports and `floodline sighting` write the offset in `kept/seen_at/zone`. It is a field of its own, so that `seen_at` stays what API clients and release 0.3.0 read, and that release does not show it. A day with no offset, from an older record or an API client, cannot be placed exactly by anybody. It is read locally as before, and hides a death only if it is later in every zone from UTC-12 to UTC+14.

**Cost.** One short field in a write that gives a day. A death and a day with no offset that are up to 26 hours apart are both shown.

**Test.** `a_day_means_the_same_hours_in_every_time_zone` in `crates/lab/tests/desk/deaths.rs`.

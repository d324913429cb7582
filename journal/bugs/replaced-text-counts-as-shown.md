# A device that had shown nothing called its own lone edit unavailable

Status: fixed

**How it showed.** Patchy hostile world 184 showed it. A truck edited a record of which it had no copy, and then
answered "unavailable here", where the promise is a partial reading.

**Cause.** Another device had replaced a text of the truck's. The cache may not go back over that edit, and the read
took it for something that the device had shown.

**Fix.** The read looks only at what the device has shown or written.

**Test.** `replaced-text-is-not-a-past.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.

# A newer PFIF export is left out after its shelter's fast clock is put right

Status: fixed

**How it showed.** In an independent test of the imports, a shelter whose clock was two hours fast exported a person. Its clock was put right, and the person moved.
The importing fleet named the next export's entry as older and left it out, so its kiosk kept the old place.

**Cause.** Two exports whose times and counts of updates disagree look just like two from before and after a restore. The import then goes by the writers' clocks.

**Fix.** A shelter stores the time of its last export, and dates no later one before that. Times and counts can then disagree only after a restore, or if the first export was [made before the upgrade](fast-export-from-before-the-upgrade.md).

**Cost.** An export writes one small row to the shelter's own disk.

**Test.** `exports_keep_their_order_when_a_fast_clock_is_put_right` in `crates/lab/tests/desk/sheets.rs`, which runs a shelter with a fast clock.

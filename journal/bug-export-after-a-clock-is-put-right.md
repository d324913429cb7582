# A newer PFIF export is left out after its shelter's fast clock is put right

Status: open, not tried

**How it showed.** In an independent test of the imports, a shelter whose clock was two hours fast exported a person. Its clock was put right, and the person moved.
The importing fleet named the next export's entry as older and left it out, so its kiosk kept the old place.

**Cause.** Two exports whose times and counts of updates disagree look just like two from before and after a restore. The import then goes by the writers' clocks.

**Fix.** None yet. An export would have to say which of its shelter's disks it came from.

**Test.** `known_bug_an_export_is_later_though_its_shelters_fast_clock_has_been_put_right` in `crates/desk/src/imported.rs`.

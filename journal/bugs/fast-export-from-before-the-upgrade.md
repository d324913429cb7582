# An export that a fast clock dated before the upgrade holds up later ones

Status: open, tried

**How it showed.** A shelter whose clock was two hours fast exported a person under an earlier release. It was upgraded, its clock was put right, and the person moved. Another fleet left the next export's entry out, by name. It was found by reading the limit of [the fix for later exports](export-after-a-clock-is-put-right.md).

**Cause.** That release did not store the time of an export. The two files are then just those of a shelter that exports, goes back to a backup, changes the person and exports again, taken in the wrong order.

**Fix.** None can be right for both. The exporter has no trace of the earlier time, and the importer cannot tell a fast exporter from its own slow clock. An export that is made once the wrong time has passed is taken.

**Test.** `known_bug_an_export_after_the_upgrade_follows_one_that_a_fast_clock_dated_before_it` in `crates/lab/tests/desk/sheets.rs` is expected to fail.

# A search brought back a corrected name, or a guest who had left

Status: fixed

**How it showed.** An independent test under load found that a phone which had shown a name corrected later listed the old name as a lead.

**Cause.** A handheld's name index outlives its records, and a stale name was rejected only by looking at the record.

**Fix.** An update that replaces a name leaves a tombstone in the name index (`crates/names/src/superseded.rs`), which lasts as long as the names before it. When a log skips ahead, it cannot know what was corrected, so it drops its names.

**Cost.** 12 bytes for each replaced name on a device that is not a shelter. A handheld whose log has skipped has no leads from before then.

**Test.** The story `crates/lab/tests/stories/mended/corrected-name-outlives-its-record.story`, which fails at `0d8df1a`.

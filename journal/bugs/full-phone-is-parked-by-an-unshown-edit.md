# A nearly full phone waits for an edit that it never showed

Status: fixed

**How it showed.** It is what remains of [the same fault on any phone](unshown-edit-parks-a-phone.md), and was found in fixing that.

**Cause.** With under about a third of its disk free, a phone lets go of its replaced text at once. Its cache then cannot go back to before the edit that replaced it.

**Fix.** It keeps the text however full it is, and lets go only when one of its own writes, or a refresh, would not fit otherwise. A phone that has had to do that still waits: it can show its record neither with the edit nor without it.

**Cost.** Such text is no longer given up to make room for other devices' writes.

**Test.** The story `full-phone-is-parked-by-an-unshown-edit` in `crates/lab/tests/stories/mended`.

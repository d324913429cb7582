# A nearly full phone waits for an edit that it never showed

Status: open

**How it showed.** It is what remains of [the same fault on any phone](unshown-edit-parks-a-phone.md), and was found in fixing that.

**Cause.** With under about a third of its disk free, a phone lets go of its replaced text at once. Its cache then cannot go back to before the edit that replaced it.

**Fix.** None was built. The text would have to be kept, and evicted only when a write needs its room.

**Test.** The story `full-phone-is-parked-by-an-unshown-edit` in `crates/lab/tests/stories/open`.

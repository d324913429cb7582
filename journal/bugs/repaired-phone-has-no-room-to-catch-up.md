# A nearly full phone said "catching up" for ever after a repair

Status: fixed

**How it showed.** A story that damages one row of a small handheld's disk began to fail when a new row was added to the
index. The story picks its row by position, and so now damaged another, at another time.

**Cause.** The repair left the phone's own writes on its disk twice, in the outbox and in stray slices, and its pocket
needed room for a third copy. That room was promised to the pocket, so the phone took no receipts and no log, and without
those it could neither reclaim the strays nor see that they were spare.

**Fix.** When a refresh does not fit, a handheld lets go of the stray slices that hold only its own writes, if the outbox
says that those are lasting. They may have become so at other places, and the strays' places are then given up as lost ones are.

**Test.** `crates/lab/tests/stories/mended/rescued-pocket-fits-only-as-copies.story`, which is unchanged.

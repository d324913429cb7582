# A small truck brings a wiped shelter its old summaries, but not all of their text

Status: fixed

**How it showed.** The same test that found [a full truck which never caught up a wiped shelter](full-truck-never-catches-up-a-wiped-shelter.md). With three shelters, one wiped, and a truck of 700 KB, old text stays at two shelters, and some writes are not marked. It is the same at `ce75612`. Nothing is lost.

**Cause.** A device takes a body only while it has its summary, and has room. The truck has the old summaries only while it is catching the shelter up, which is when it has least room.

**Fix.** A vehicle carries a parcel [in transit](../transit.md) without its summaries, and the shelter checks it.

**Test.** `crates/lab/tests/stories/mended/small-truck-brings-a-wiped-shelter-no-old-text.story` fails without the fix.

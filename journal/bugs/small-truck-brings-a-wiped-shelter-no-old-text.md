# A small truck brings a wiped shelter its old summaries, but not all of their text

Status: open, tried

**How it showed.** The same test that found [a full truck which never caught up a wiped shelter](full-truck-never-catches-up-a-wiped-shelter.md). With three shelters, one wiped, and a truck of 700 KB, old text stays at two shelters, and some writes are not marked. It is the same at `ce75612`. Nothing is lost.

**Cause.** A device takes a body only while it has its summary, and has room. The truck has the old summaries only while it is catching the shelter up, which is when it has least room.

**What was tried.** In a fleet with fewer than three shelters, a vehicle with room fetches the summaries of bodies that have too few holders (`cargo/gaps.rs`). We let vehicles do that in every fleet. That mended 8 of the 9 failing variants of the tester's world, but not the story below.
It would also have every drone of a large valley fetch old slices for bodies that are only still on their way, at a cost that we had not measured, so we did not keep it.

**Test.** `crates/lab/tests/stories/open/small-truck-brings-a-wiped-shelter-no-old-text.story` is expected to fail.

# A whole write stays on a damaged truck

Status: open

**How it showed.** With 1 of the seeds 1 to 40, the story `small-camp-drowns-and-its-truck-is-damaged` ended with a write that only the truck held.

**Cause.** Not traced yet.

**Test.** The open story `whole-write-stays-on-a-damaged-truck`.

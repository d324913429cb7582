# An upgrade with less capacity forgets recent retry keys

Status: open

**How it showed.** An independent tester, a model, made 3,529 keyed writes on a 24 MB phone with release 0.3.0, and started the new program with 16 MB. A retry was refused after 3,340 later keys, where 4,096 are promised. Nothing was written twice. Either change alone does no harm.

**Cause.** `Ring::of_slots` looks for the old ring's length only up to the length that the present capacity gives, so it starts at the wrong slot.

**What is left.** All of it. Searching further was weighed on paper. It would misread a ring that had already shrunk under 0.3.0, whose slots beyond its end are still filled. The slot of the newest key would tell the two apart.

**Test.** `known_bug_a_ring_of_format_15_that_opens_with_less_capacity_answers_the_latest_keys` in `crates/replica/src/client/retries.rs` is expected to fail.

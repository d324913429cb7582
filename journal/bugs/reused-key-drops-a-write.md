# A different write with a used key was answered as a success

Status: fixed

**How it showed.** A sighting of Bo Chen, sent with the key of a sighting of Ana Ruiz, exited 0 and was stored nowhere. It was
found by an independent test of the API and the command line.

**Cause.** Only the key was remembered, and nothing of the write.

**Fix.** A digest of the write is kept with its key, and a different write is refused with `key_reused`. A check-in takes its
field from its key, so that a retry is the same write.

**Cost.** Eight more bytes for each key.

**Test.** `a_key_answers_only_the_write_that_it_was_used_for` in `crates/cli/tests/cli/edits.rs`. One line of
`a_shelter_keeps_people_rosters_and_supplies_across_a_kill` expected the old answer. It now asks for both the retry and the
refusal.

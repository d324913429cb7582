# The only phone with room stayed behind a repeater that had hung

Status: fixed

**How it showed.** Hostile world 128004269, with `--patchy --harm two-losses`, broke `ThreeDisks`. The hub's other members filled up, and an idle one with room did not know that its link was dead.

**Cause.** Such a member checks its link when another repeater is heard, and members repeat when their hub says that it is short of members. The hub counted the full ones, and did not say so.

**Fix.** Full members do not count while a member with room is silent behind a repeater.

**Test.** `devices_behind_a_hung_or_revoked_neighbour_are_reached`, in `crates/lab/tests/lab/promises.rs`, plays that world, which fails without the fix.

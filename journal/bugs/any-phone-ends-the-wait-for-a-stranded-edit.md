# A device that had had no news from others showed a count without its stranded hand-outs once any phone was in range

Status: fixed

**How it showed.** In an independent test of [the fix for lone devices](stranded-hand-out-gives-an-older-count.md), a laptop that held only its own writes showed 85, and damage stranded its two hand-outs. When phones with nothing new came in range, a new session read 100.

**Cause.** Such a device notes no past to wait for, and its wait for a stranded edit ended at its first neighbour.

**Fix.** That wait now lasts until a shelter or a vehicle has given the device all that it has, the edit is written again, or a person tells it to carry on. A member of a camp with no laptop asks a passing vehicle itself. Meanwhile `status` says `rolled_back`, and the desk offers to carry on. [A later fix](vehicle-ends-the-wait-for-an-own-edit.md) lets no peer end it.

**Cost.** The records with a stranded edit say "catching up" for longer. Other records are not affected.

**Test.** `a_peer_with_no_news_does_not_end_the_wait_for_a_stranded_hand_out` and `a_member_of_a_camp_with_no_laptop_waits_for_a_stranded_hand_out_though_a_vehicle_passes` in `crates/replica/src/salvage/wait/tests.rs`.

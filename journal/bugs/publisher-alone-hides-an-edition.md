# A stolen publisher alone can hide an edition

Status: fixed

**How it showed.** A publisher with a modified program had two editions signed for one position, and a device that took one never asked for the other.

**Cause.** A witness had to remember what it had signed, and a stream's name had to say who its witness was. The memory went with the witness's disk, and the name had room for only 15 bits of its number.

**A wrong guess.** Enrolment was made to avoid numbers with the same 15 bits. That narrowed the second hole and left the first.

**Fix.** [Cores](../cores.md) have replaced editions, so no device chooses what stands at a position but the hub whose stream it is, and vouchers remember nothing.
A hub can still sign two histories of its own stream. A core carries the stream's chain before and after it, so a shelter that meets both names the hub, and the hub's district copies the stream to new positions.

**Tests.** `a_hub_cannot_hide_a_write_from_other_districts_behind_a_second_history` and `nor_can_it_if_both_histories_end_at_the_same_position` in `crates/replica/src/districts/core_tests/theft.rs`.

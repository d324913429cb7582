# No ruling undoes what a publisher and its witness have forged

Status: open, partly fixed

**How it showed.** It was a stated limit. A stolen publisher and any second stolen device could forge summaries for every other district, and the forgery was shown as genuine after both were revoked.

**Cause.** Other districts took an edition on those two signatures, and nothing afterwards looked at who had signed. Flags went by an update's writer, whom the thieves could choose.

**Fix.** [Cores](../cores.md) have replaced editions, and a log remembers each core's two vouchers. Once both are revoked, a shelter lists the core's updates in a notice, and every device flags them as it flags a revoked writer's. Stored editions are treated alike.

**Still open.** The forged values are flagged, and not replaced by the genuine ones. The promise allows either. The flag covers each writer's updates from the first to the last that the pair vouched for, until [a shelter confirms their cores](revoking-two-vouchers-flags-genuine-reports.md).
A genuine update whose id a forgery has taken stays hidden from the devices that took the forgery.

**Tests.** `revoking_both_vouchers_flags_what_they_vouched_for_at_shelters_and_on_phones` and `revoking_a_publisher_and_its_witness_flags_their_stored_editions` in `crates/replica/src/districts/core_tests/theft.rs` pass. `known_bug_a_ruling_undoes_what_two_vouchers_have_forged` is expected to fail.

# Revoking two vouchers flagged genuine reports, even where they were written

Status: fixed

**How it showed.** A review of [cores](../cores.md) wrote a test. A town's laptop and its border truck were revoked, and every report that the two had carried abroad was flagged at every device. That included the shelter that held the report with its writer's signature. A flag keeps a person's place off the kiosk.

**Cause.** A shelter announced the ids of the updates in such cores, and every device flagged those ids, whatever copy it had.

**Fix.** A shelter flags only by its own log, which says who vouched for each update. Its notice also names each suspect core by a hash of its updates. Any shelter that holds those positions whole compares the hash, and announces that the core is confirmed. The first shelter then withdraws the core, so phones and other districts drop the flag too. Revoking the confirming shelter brings the flag back.

**Options.** Confirming by id would have cleared a forgery that took a genuine update's id. Having phones heed only their own district's shelters would have cleared a forgery that a posted phone had cached abroad.

**Cost.** The notice gains about 30 bytes for each suspect core, and 16 for each confirmed one. Nothing is sent until two vouchers are revoked. Stored editions cannot be confirmed, since their positions are not their hubs'.

**Tests.** `crates/replica/src/districts/core_tests/flags.rs`, and `a_shelter_that_holds_the_genuine_update_neither_flags_it_nor_confirms_its_forgery` in `theft.rs` beside it.

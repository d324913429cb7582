# A restored laptop showed another district's count older than it had shown it

Status: fixed

**How it showed.** In an independent test of damage, a laptop that had shown 70 sacks showed 100 after a restore, beside phones whose logs had had the later editions.

**Cause.** It waited only for what its old receipts named, and no receipt names an edition.

**Fix.** A shelter that finds that it has lost a disk, from a receipt or from its own drive, also waits for the editions that its camp has had.

**Cost.** If the phones are too small to give those editions back, it answers "catching up" until a vehicle has called or staff run `carry-on`, as it does in a fleet of one district.

**Test.** `a_restored_laptop_waits_for_the_editions_that_its_camp_has_had` in `crates/replica/src/repair/kept_tests.rs`.

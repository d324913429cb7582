# A device with partial knowledge made an undone erasure final

Status: fixed

**How it showed.** An independent tester, a model, destroyed a report everywhere in three ways, after its erasure had been undone. A replacement laptop took a drive whose first box had the confirmation and whose second had the undo. Damage took the undo's row from one shelter. A headquarters came back empty, and met the confirmer first.

**Cause.** A device witnessed each confirmation as its notice arrived, and again at each start. The one guard, against a device that knows itself to be behind, was never in force at a first contact, since rulings cross a link ahead of the receipts that would set it.

**Fix.** Only `Witness::informed` in `crates/replica/src/erasure/witness.rs` can make the proof that announcing a final erasure takes. [The rule and its alternatives](../witnessing-an-erasure.md) have their own entry.
A drive's confirmations count as early until all its other notices are in, a link sends them after every revocation, and an undo deletes them.

**Cost.** An erasure can take one more contact to become final. One whose every witness has lost data needs the fleet's key or a new order. A device on release 0.3.0 still witnesses by the old rule.

**Test.** `crates/replica/src/erasure/witness_tests.rs`, and the stories `drive-makes-an-undone-erasure-final`, `wiped-witness-overrules-an-undo` and `rolled-back-witness-overrules-an-undo`.

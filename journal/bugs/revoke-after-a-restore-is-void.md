# A revocation at a restored laptop was voided by an old annulment

Status: fixed

**How it showed.** In an independent test of the operator's commands, a phone was revoked and reinstated, and the laptop was then restored from an older backup. It revoked the phone again, and the first truck put the phone back in good standing everywhere.

**Cause.** An annulment names a ruling by its kind, device, round and shelter. The laptop chose the first round that its disk did not know to be annulled, so the new ruling was the old one.

**Fix.** Each `revoke` or `lost` also makes its ruling in two of the 256 rounds, drawn at random, and stands while any of its forms does. An annulment of one forgotten ruling covers both once in 32,640 times. A new kind of ruling with a long random number would do better, but a device that has not been upgraded could not read it on a drive.

**Cost.** Two more notices for each ruling, and for each repeat of the command. A shelter can make about 128 rulings of one kind on one device.

**Test.** `a_revocation_at_a_restored_shelter_is_not_voided_by_an_annulment_that_it_has_forgotten` in `crates/cli/tests/cli/rulings.rs`.

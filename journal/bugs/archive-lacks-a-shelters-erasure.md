# A shelter destroyed the only record of an erasure

Status: fixed

**How it showed.** The archive had been written at a shelter that had not heard, and kept the erased person whole. It was found by an independent tester, a model.

**Cause.** The ruling that ends an operation listed only updates.

**Fix.** It also lists the archive's erasures and revocations, under a second signature that release 0.3.0 ignores. With no ruling, a device stays until another shelter or vehicle has listed its own rulings.

**What it cost.** A ruling that release 0.3.0 made lists no erasures, so a device that knows of one asks for `fleet end` to be repeated. A shelter whose link was open when it ruled must be restarted once before it can leave.

**Test.** `an_archive_must_have_the_erasures_and_revocations_that_a_device_knows_of` and `a_shelter_stays_until_another_device_has_its_rulings` in `crates/replica/src/leaving/tests.rs`, and `a_shelter_keeps_its_key_while_the_archive_lacks_its_erasure` in `crates/cli/tests/cli/ending.rs`.

# A count that came to zero before the upgrade stayed unset at that device

Status: fixed

**How it showed.** An upgraded shelter unset a count, added 5 and took 5 off. Another took that from a drive before its own upgrade. The first read 0, and the second had no such field, even after its upgrade. An independent test of staged upgrades found it.

**Cause.** An amount [names the removal that it follows](count-vanishes-at-zero.md), an earlier release ignores that name, and nothing merged a stored record again.

**Fix.** Every amount names the removal, and not just the first. At its first start after the upgrade, a device also looks in its log for such amounts, and mends its index. A handheld's pocket has no log, so it asks its hub for a new copy of each record that has an unset field, and shows its own until that comes. A handheld's index that has let part of such a record's log go drops the record if it is a supply or has had an edit of amounts alone, and gets a shelter's copy when one is wanted.

**Cost.** About 9 bytes in each amount between an unset and the next stocktake, each of which also depends on the record as its writer had it. The first start reads every record once, and if any has an unset field, the log too.

**Test.** `a_count_that_came_to_zero_before_the_upgrade_is_mended_from_the_log` and `a_phone_that_has_let_the_amounts_go_keeps_its_copy_until_a_shelter_sends_another` in `crates/replica/src/migrations/remerge.rs`, and `a_count_that_came_to_zero_before_the_upgrade_reads_as_it_does_elsewhere` in `crates/record/tests/records.rs`.

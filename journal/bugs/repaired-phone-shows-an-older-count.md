# A repaired phone showed an older count as whole, though it had the later write

Status: fixed

**How it showed.** An independent test damaged a lone phone's cache journal and its log. For 10 seconds after the repair, or for as long as its drive was full, a new session read a supply without the phone's last hand-out.

**Cause.** The view is built again from the log as far as its gap. A salvaged write is not shown until it has a place again, and its record was shown without it.

**Fix.** Such a record reads as "catching up" until the write is back in the view. If a hub has to hold the write back, it may never come, so the record is then shown and the write is listed as stranded or held back.

**Test.** `a_repaired_device_does_not_show_a_record_without_a_write_that_it_still_has` in `crates/replica/src/salvage/tests.rs`.

# A stranded write hid its record whenever the drive was full or the hub was lost

Status: fixed

**How it showed.** An independent test of [the fix for older counts](repaired-phone-shows-an-older-count.md), which caused it, stranded a hand-out
and wrote it again. On a full drive, or for some seconds after losing its hub, the device then read that supply as "catching up", and left it out of a
list that claimed to be complete.

**Cause.** A stranded write stays among the salvaged ones for good, and counted as being on its way back until a hub had been asked about it.
A list dropped any record that could not be shown.

**Fix.** A stranded write is not waited for, once it [has been written again or a neighbour has been asked](stranded-hand-out-gives-an-older-count.md). A list that would lack a record for this reason answers "catching up".

**Test.** `a_stranded_write_does_not_hide_its_record_on_a_full_drive` and `a_repaired_device_does_not_show_a_record_without_a_write_that_it_still_has`
in `crates/replica/src/salvage/tests.rs`.

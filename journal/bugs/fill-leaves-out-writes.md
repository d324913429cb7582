# A drive lacked acknowledged writes

Status: fixed

**How it showed.** `drive fill` said that the drive had all that the device had. It had none of a lone phone's reports, nor the write that a shelter held for a visitor. An independent test of the operator's commands found it.

**Cause.** `load_next` read only the sealed log. It skipped the outbox, the writes that wait for their dependencies, fetched bodies, and the rows that a repair had set aside.

**Fix.** A drive has two more kinds of piece, a whole write and a single body. Whatever holds a write on its way into the log is loaded before the log, so a write that moves during a fill is not missed. `take` tries these writes after the slices, so that it does not place them twice.

**Cost.** A handheld's or a vehicle's drive has its unsettled writes twice.

**Test.** `a_drive_has_the_writes_that_wait_in_an_outbox_or_at_a_hub` in `crates/cli/tests/cli/backups.rs`. `drives_that_are_filled_in_a_busy_camp_restore_every_field` guards the new order of loading, and passes without the fix too.

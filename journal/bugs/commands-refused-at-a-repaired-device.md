# At a repaired device, the command line could neither carry on nor edit

Status: fixed

**How it showed.** In an independent test of the operator's guide, `floodline carry-on` answered "catching up" if the same user had made the lost write. Hand-outs, check-ins and edits of earlier records were refused too, though the API took them.

**Cause.** `carry-on` sent the session that remembered the lost write. The other commands read the record first, and gave up if that read was refused.

**Fix.** `carry-on` starts a new session, and keeps it only if the device carries on. The other commands go on to the write, and warn that they could not check the record.

**Cost.** None.

**Test.** `a_session_that_made_a_lost_write_can_carry_on` and `a_command_writes_to_a_record_that_a_repaired_device_does_not_show_yet` in `crates/cli/tests/cli/store.rs`.

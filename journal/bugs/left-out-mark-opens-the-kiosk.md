# After a take that left out a stolen laptop's writes, the kiosk gave a protected person's place

Status: fixed

**How it showed.** An independent test of the operator's commands revoked a stolen laptop at its replacement, and took its drive. Another shelter's sighting was taken in, the stolen laptop's mark of "do not disclose" was left out, and the kiosk showed the person.

**Cause.** The take counted as whole, and ended the device's doubt about marks, although it had left out what only a revoked device vouched for.

**Fix.** A take is whole only if the command reports nothing as left out.

**Cost.** After such a take the kiosk shows nobody until `--trust-revoked`, a contact with another device, or *Show people anyway*.

**Test.** `a_take_that_leaves_out_a_revoked_shelters_writes_may_lack_its_marks` in `crates/cli/tests/cli/backups.rs`.

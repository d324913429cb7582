# Current Linux gave the service no keystore, and a hung one kept the device from starting

Status: fixed

**How it showed.** Under systemd 257 a new folder stayed unprotected, and only the log said why. A `systemd-creds` that never answered left the device with no desk and no links. Both were found by an independent tester, a model.

**Cause.** From systemd 256 on, only root may use a system credential. No call had a time limit.

**Fix.** Other users ask for a credential of their own, and fall back to the system's. One that the TPM did not seal is refused. Each call has 30 seconds, and `status` gives the last failure.

**What it cost.** A folder that was sealed under an earlier systemd is locked once after that upgrade, and is sealed again when it is unlocked.

**Test.** `the_services_user_has_a_keystore_under_old_and_new_systemd_and_a_failure_is_shown` in `crates/cli/tests/cli/accounts.rs`. It uses a script in place of `systemd-creds`. The fix was also run once on Debian 13's systemd 257 with `swtpm`, as a system user. The old program stayed unprotected, and the new one was protected and restarted by itself. Where systemd saw no TPM in the firmware, it sealed with its file alone though it was asked for the TPM, and the program refused that. `a_program_that_never_answers_is_ended` is in `crates/platform/src/unix/keystore.rs`.

# After a restore, nobody watched for the waiting families

Status: fixed

**How it showed.** A backup had neither the standing searches nor the staff list. A review of the guide found it.

**Cause.** The desk's rows never left the device.

**Fix.** `fill` adds them whenever they have changed. The same device gets both back. A laptop in the same camp gets the standing searches, once the old one is declared lost. Each backup is restored once, so a search that has been stopped since does not return. The staff list is encrypted to its own device.

**Cost.** Any device of the fleet that can open the drive can read the standing searches.

**Test.** `standing_searches_come_back_once_and_pass_to_a_replacement` in `crates/cli/tests/cli/backups.rs`.

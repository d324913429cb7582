# A restore dropped the texts that were fetched before the fleet was divided

Status: fixed

**How it showed.** In an independent test of districts, `take` exited 0, and the restored laptop lacked a text that it had shown at its backup.

**Cause.** A divided fleet demands a writer's proof with each fetched text, and an older text has none. It was discarded, and counted as new.

**Fix.** A text without a proof is checked against the digest in the log's own summary. `take` counts a text as new only if it is then held, and otherwise tries it again and reports it.

**Test.** `a_backup_restores_a_text_that_was_fetched_before_the_fleet_was_divided` in `crates/replica/src/inventory/tests.rs`.

# A killed `destroy-key` could not be repeated

Status: fixed

**How it showed.** After a kill, `fleet` and the store were left, and the command said that the folder was no device's. A finished run left `pfif-dates`. Both were seen by an independent tester, a model.

**Cause.** The keys went first, and nothing then told this folder from one that had lost its keys by accident.

**Fix.** The last key is renamed to `destroyed.key`, overwritten, and deleted after all else. A repeat that finds that file and no key finishes the work, which now includes `pfif-dates`.

**What it cost.** Nothing.

**Test.** `a_destruction_that_was_killed_is_finished_by_repeating_the_command` in `crates/cli/tests/cli/ending.rs`.

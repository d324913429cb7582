# One damaged row kept all of a laptop's later reports from leaving it

Status: fixed

**How it showed.** In an independent test of damage, a phone that was enrolled late logged a sighting at a lone laptop and was destroyed. The laptop then lost the row with its certificate. A report filed after the repair had not got out in eight trips, and nothing said so.

**Cause.** The repair took the phone's segment back into the log, where everything later depended on it. No peer could verify it.

**Fix.** Every device but a handheld keeps a spare of each late certificate, and announces one that it has lost. If both rows are gone, the segment stays set aside until the certificate comes again, and new writes do not depend on it.

**Cost.** One more row for each device that was enrolled late.

**Test.** `a_laptop_that_has_lost_a_certificate_is_still_heard` in `crates/replica/src/repair/kept_tests.rs`.

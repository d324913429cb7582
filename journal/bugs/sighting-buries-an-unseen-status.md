# A sighting buried another shelter's status, which its writer had never seen

Status: fixed

**How it showed.** One shelter set a report to missing. Another, which had not heard, changed the status too and then logged a sighting. The person left the list of the missing, and the kiosk gave a place. It was found by an independent test of the clients.

**Cause.** An entry with concurrent statuses was dated by only one of them.

**Fix.** Another entry is later than it only if it is later than each.

**Cost.** More people are shown with several latest entries, until somebody who has seen them all writes.

**Test.** `a_sighting_does_not_bury_another_shelters_status_that_its_writer_never_saw` in `crates/lab/tests/desk/telling.rs`.

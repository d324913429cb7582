# After a restart, an open page logged a sighting of nobody

Status: fixed

**How it showed.** An independent tester found it by reading the code. *Log a sighting* gave a blank form that was linked to no entry.

**Cause.** The address had only a token, whose values the device keeps in memory.

**Fix.** The address also has the entry's id, which gives away no name.

**Test.** `a_page_that_was_open_during_a_restart_still_logs_a_sighting_of_its_person` in `crates/lab/tests/desk/telling.rs`.

# After a repair, any visitor could become staff

Status: fixed

**How it showed.** Independent tests of disk faults and of security damaged the list of staff. The next visitor at the kiosk chose a password, and was staff.

**Cause.** An empty list was taken for a desk that had never been set up.

**Fix.** A repair that cannot show that it kept all of the desk's rows leaves a row that says so. The first account can then be made only with `floodline staff`.

**Test.** `a_visitor_cannot_become_staff_once_damage_has_taken_the_list` in `crates/cli/tests/cli/store.rs`.

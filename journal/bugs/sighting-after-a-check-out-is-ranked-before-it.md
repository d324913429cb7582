# A sighting after a check-out was taken to be before it

Status: fixed

**How it showed.** In an independent test of the desk, a phone opened the page of a guest who had checked out, and logged her at the same shelter. Her latest news stayed "Checked out".

**Cause.** A guest had the same label before and after a check-out, so a sighting could not say which it had seen.

**Fix.** The page also lists the update of the check-out in `follows`.

**Test.** `a_sighting_whose_writer_saw_a_check_out_is_later_than_it` in `crates/lab/tests/desk/telling.rs`.

# An export forgot a relinked sighting

Status: fixed

**How it showed.** A sighting was ruled out, exported as a person, linked again and marked. The next export did not withdraw it. It was found by an independent test of the desk.

**Cause.** Only a present verdict of "not them" counted as a sign that it had gone out alone.

**Fix.** Any verdict counts, so such a sighting gets a placeholder.

**Test.** `a_mark_withdraws_a_sighting_that_went_out_alone_and_was_linked_again` in `crates/lab/tests/desk/pfif.rs`.

# A full name did not match a sighting under a short one

Status: fixed

**How it showed.** A report of Ana Maria Ruiz Lopez was never matched with a sighting of Ana Ruiz. It was found by an
independent test of the clients.

**Cause.** Most of a score is for accounting for the query, so the parts that the sighting lacked sank it.

**Fix.** `Device::matches` looks further down the hits, and also takes those that are a short form of the name.

**Test.** `a_full_name_finds_a_sighting_under_a_short_one` in `crates/lab/tests/desk/telling.rs`.

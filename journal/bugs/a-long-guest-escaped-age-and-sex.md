# A long guest escaped age and sex

Status: fixed

**How it showed.** A man of 70 with long notes was offered to the family of a girl of 6. It was found by an independent test of the clients.

**Cause.** A hit leaves out long values.

**Fix.** The desk reads the roster for such a hit. Until the value arrives, he is still offered.

**Test.** `age_and_sex_rule_out_a_guest_with_long_notes` in `crates/lab/tests/desk/linkage.rs`.

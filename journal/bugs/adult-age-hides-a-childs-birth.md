# An adult's age hid a child's date of birth

Status: fixed

**How it showed.** A row with an adult's `age` and a child's `born` was taken for an adult. An independent test of the clients gave it as a lead.

**Cause.** `born` was read only if `age` was blank.

**Fix.** The stored age allows for both, which keeps the guest off the kiosk.

**Test.** `no_way_of_writing_a_refusal_or_a_childs_age_puts_somebody_on_the_kiosk` in `crates/lab/tests/desk/stays.rs`.

# A disputed check-out hid the death that came with it

Status: fixed

**How it showed.** An independent test of the clients found it. A sheet called a guest of the desk deceased. He stayed "In a shelter", and his family was not told.

**Cause.** A noted death counted only once the guest had certainly left.

**Fix.** While the check-out is in dispute, the guest has both statuses.

**Test.** `a_death_is_shown_while_its_check_out_is_in_dispute` in `crates/lab/tests/desk/backdated.rs`.

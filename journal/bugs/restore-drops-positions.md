# A restore or a repair lost the positions that staff had set

Status: fixed

**How it showed.** Independent tests of damage and of the desk restored a laptop from its own drive, and its camp had no position. Reading the code showed that a repair lost them too.

**Cause.** Both treated every notice that is not about the membership as one that its author works out afresh.

**Fix.** `Topic::is_durable` says which notices must be kept. A laptop merges the positions in its own backup whatever their version, since its versions start again on a new disk.

**Test.** `the_positions_that_staff_have_set_outlast_a_repair_and_a_restore` in `crates/replica/src/repair/kept_tests.rs`.

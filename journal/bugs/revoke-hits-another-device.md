# `revoke 003` revoked the phone called 002

Status: fixed

**How it showed.** With phones named by their labels, revoking one that had been added later shut out another for good. An independent test of the operator's commands found it.

**Cause.** The command knew only the names in its own `fleet` file, and took any other text that parsed as a number for one.

**Fix.** It asks the running device for every name that it knows of. Text with a leading zero is never a number, and text that could be either is refused until it is written as `name:7` or `number:7`.

**Test.** `a_name_that_looks_like_a_number_never_revokes_another_device` in `crates/cli/tests/cli/rulings.rs`.

# Carrying on drops a guest who had checked out

Status: open

**How it showed.** An independent test of the core, on real processes, found that a guest whose check-in and check-out were both lost could not be traced after `carry-on`.

**Cause.** `edit_restoring` walks only values, and a departed guest is a note.

**Fix.** None has been tried.

**Test.** `known_bug_a_guest_who_had_checked_out_is_written_again`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`.

# Carrying on drops a guest who had checked out

Status: fixed

**How it showed.** An independent test of the core, on real processes, found that a guest whose check-in and check-out were both lost could not be traced after `carry-on`.

**Cause.** `edit_restoring` walks only values, and a departed guest is a note.

**Fix.** The phone writes a stand-in for the lost check-in, from the note, and then the check-out, in one commit. It does so only if it has room for both. The note has no time, so the check-in is dated by the check-out unless another of its values stands.

**Test.** `a_guest_who_had_checked_out_is_written_again`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`.

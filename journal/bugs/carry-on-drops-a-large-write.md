# Carrying on dropped the last copy of a large write

Status: fixed

**How it showed.** An independent test of the core, on real processes, found that an edit that checked in 512 guests was gone after `carry-on`.

**Cause.** [Its stand-in was refused for its size](large-write-cannot-be-written-again.md), after the cache had gone back.

**Fix.** The stand-in now fits. A refusal for want of room still loses the values of a record that the phone has only read.

**Test.** `an_edit_of_the_most_fields_is_written_again`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`.

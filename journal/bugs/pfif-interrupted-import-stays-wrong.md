# An interrupted import left a found person missing for good

Status: fixed

**How it showed.** A second run called the note already here, and never linked it. It was found by an independent test
of the desk.

**Cause.** A note took two writes, and the second was made only for a new note.

**Fix.** A note is one write, since a record that is `about` another is linked to it.

**Test.** `a_note_takes_its_person_off_the_list_with_one_write_so_no_interruption_can_come_between` in
`crates/lab/tests/desk/pfif.rs`.

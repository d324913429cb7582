# A guest with no name became the title of every other row

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. Her private note was exported in the other guests' `unread` cells, though she had asked for secrecy. The other guests also went on waiting after the file was mended.

**Cause.** Every row with no name was taken for a title.

**Fix.** A row with an age, a sex or a bed describes one person, and is no title. A nameless row with none of these that asks for secrecy still makes the others wait, but is named only by its line.

**Test.** `a_guest_with_no_name_is_no_title_of_the_other_rows` in `crates/lab/tests/desk/left_out_rows.rs`.

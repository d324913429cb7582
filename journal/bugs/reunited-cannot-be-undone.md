# Taking back "reunited" put a found woman on the missing list

Status: fixed

**How it showed.** Staff could only type "Missing" again. It was found by an independent test of casework at the desk.

**Cause.** That was then her latest news.

**Fix.** A reunion notes the status that it replaces, and *Undo: not reunited* restores that with its first stamp. One that the API or an earlier release marked has no such note.

**Test.** `undoing_a_reunion_puts_the_person_back_as_they_were` in `crates/lab/tests/desk/accounts.rs`.

# Filling in an empty field made a dispute with "Left empty"

Status: fixed

**How it showed.** A place had been cleared long before. Staff filled it in while a colleague changed the contact, and the kiosk
then gave no place. It was found by an independent test of the clients.

**Cause.** Any change of version was taken to mean that the writer might not have seen the removal.

**Fix.** The form knows which fields it showed empty. It sends its old version only if a field that it showed with a value has
since been cleared.

**Test.** `a_field_that_the_form_showed_empty_is_filled_in_with_no_dispute` in `crates/lab/tests/desk/telling.rs`.

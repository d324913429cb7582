# Locking the desk left another tab's roster on the screen

Status: fixed

**How it showed.** A tab in which a key had been pressed went on showing a protected child after *Lock for public use*. It was
found by an independent test of the clients.

**Cause.** The whole page was left alone, to keep what had been typed.

**Fix.** Its live parts are emptied and the rest is hidden. They come back, with what was typed, when staff sign in again.

**Test.** `locking_the_desk_hides_a_page_that_was_typed_in_until_staff_are_back` in `crates/lab/tests/desk/writing.rs`.

# A live page moved the keyboard to another entry's button

Status: fixed

**How it showed.** With the keyboard on *Keep this one* for "Alive", the page refreshed, and Enter kept "Dead". On the waiting
page it linked a report to a body. It was found by an independent test of the clients.

**Cause.** After a refresh, the script found the control again by its words and its address, which several buttons share.

**Fix.** It also compares what the button's form would send. If no button fits, none gets the focus.

**Test.** `the_keyboard_stays_on_its_own_button_when_the_page_changes` in `crates/lab/tests/desk/writing.rs`.

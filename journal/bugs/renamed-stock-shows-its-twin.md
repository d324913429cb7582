# Renaming a stock or a place shows its twin

Status: open

**How it showed.** Two shelters import one file while apart, and staff then correct the name of an item or a place. The other copy
is listed under the old name. It was found while fixing [twin-guest-escapes-the-mark.md](twin-guest-escapes-the-mark.md).

**Cause.** Lists, searches and totals find twins by their present place and item. Finding them by their rows needs an index in the
replica, which has not been tried.

**Test.** `known_bug_a_stock_that_is_renamed_keeps_its_twin_out_of_the_list` in `crates/lab/tests/desk/twins.rs`.

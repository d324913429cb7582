# Renaming a stock or a place shows its twin

Status: fixed

**How it showed.** Two shelters import one file while apart, and staff then correct the name of an item or a place. The other copy was listed under the old name. It was found while fixing [twin-guest-escapes-the-mark.md](twin-guest-escapes-the-mark.md).

**Cause.** Lists, searches and totals found twins by their present place and item.

**Fix.** Each roster or supply that an import makes gets an import key for its first place and item, which devices already index. Records from earlier releases, and rosters that were made at the desk, have no key, so a rename still parts their twins.

**Cost.** One short field and two index rows for each such record, and one more request for a page or a search. They were not measured.

**Test.** `a_stock_that_is_renamed_keeps_its_twin_out_of_the_list` and `a_renamed_place_or_item_is_counted_once` in `crates/lab/tests/desk/twins.rs`.

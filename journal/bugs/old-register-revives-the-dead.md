# An old register that was imported late buried a death

Status: fixed

**How it showed.** An independent test of the clients found it. A man who was found dead today was "In a shelter, 5 days ago". Two stays went by the order of their imports, and an old stay answered a new report.

**Cause.** One device's writes were ordered by their numbers, even if a sheet had dated them.

**Fix.** A `Timing` says when a sheet has backdated it, and it then goes by that date. `news/guests.rs` gives every guest's timing.

**Cost.** A guest whose row gives only today's date is shown beside today's earlier news, since either may be the later.

**Test.** `a_register_that_is_imported_late_does_not_bury_a_later_death` and `stays_go_by_their_dates_in_whatever_order_they_are_imported` in `crates/lab/tests/desk/backdated.rs`.

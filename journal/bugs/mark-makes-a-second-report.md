# A mark made a second report

Status: fixed

**How it showed.** A reunited woman was missing again once her row gained "do not disclose". It was found by an independent test
of the clients.

**Cause and fix.** See [sheet-mark-is-ignored.md](sheet-mark-is-ignored.md).

**Test.** `a_new_request_for_the_mark_sets_it_and_an_old_one_does_not_undo_its_lifting` and
`no_way_of_writing_a_refusal_or_a_childs_age_puts_somebody_on_the_kiosk` in `crates/lab/tests/desk/stays.rs`.

# A status that staff kept took the rejected account's date

Status: fixed

**How it showed.** Staff kept today's "Alive" against "Dead, three days ago", and the man was shown as dead. It was found by an independent test of casework at the desk.

**Cause.** Status, date, place and camp merged and were settled one by one. Any date or camp with a later timestamp was taken for a correction.

**Fix.** An edit at the desk writes the unchanged parts again, with their first stamps (`crates/desk/src/news/account.rs`). Edits that were made apart therefore meet in a dispute, whose sides are whole accounts. Readers pair values by the update that wrote them (`crates/api/src/accounts.rs`).

**Limits.** The API and the command line still write only the fields that they are given.

**Cost.** A new status and a concurrent new place are now a dispute, where they used to merge. An edit carries up to five more short fields. Their bytes were not measured.

**Test.** `a_status_is_kept_with_its_own_date_and_place` and `a_death_is_not_given_a_place_or_a_date_that_was_written_for_the_living` in `crates/lab/tests/desk/accounts.rs`.

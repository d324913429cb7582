# Another fleet's earlier roster export undid a later one

Status: fixed

**How it showed.** In reviewing the fix for [older copies](older-copy-undoes-a-later-one.md). Two exports that were imported in the wrong order left the earlier beds.

**Cause.** A guest's row had no date, and a row that has never been imported is taken to be current.

**Fix.** A guest's `version` ends with the number of their roster's updates. A row with a lower one than the last import's is left out by name, if it would change anything, unless [the guest has changed since](roster-export-after-a-restore-is-refused.md).

**Test.** `another_fleets_earlier_export_leaves_a_later_one_though_it_was_never_imported` in `crates/lab/tests/desk/sheets.rs`.

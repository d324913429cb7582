# "Import as shown" could do something else

Status: fixed

**How it showed.** We found it by reading the code. A stock that was entered between the check and the import was replaced, though the plan had said that the row would be added.

**Cause.** The import made its plan afresh, and nothing compared the two.

**Fix.** A check gives a digest of every decision. "Import as shown" sends it back, and writes nothing unless a new check has the same digest. A write by somebody else during the import itself can still change a later row's decision, which the report then gives.

**Cost.** One more dry run before such an import. It was not timed.

**Test.** `a_plan_that_no_longer_holds_is_shown_again_and_not_imported` in `crates/lab/tests/desk/doubtful_cells.rs`.

# A ruling broke "same person" links

Status: fixed

**How it showed.** In two independent tests, of the API and of the operator's tools, a phone's report, its sighting and the link between them were held back and written again. The person was missing again, and where her report was marked "do not disclose", the sighting's place went into an export.

**Cause.** Each record got a new id, and the `same/ID` fields still named the old ones.

**Fix.** [A record that is written again keeps its id](two-rulings-double-a-record.md), so everything that names it stays true.

**Test.** `a_link_between_records_that_are_written_again_still_holds` in `crates/lab/tests/lab/carrying_on.rs`.

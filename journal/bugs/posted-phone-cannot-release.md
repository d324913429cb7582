# A wiped phone in a new district cannot release a lasting record

Status: open

**How it showed.** In an independent test of districts, a wiped phone took back its record in another district. Twelve days later, `release` still called the
record not yet safe.

**Cause.** From reading the code: the hub needs receipts to prove custody, and those stay in the district where the record was written.

**Fix.** None has been tried.

**Test.** `crates/lab/tests/stories/open/posted-phone-cannot-release.story` is expected to fail. It passes in a fleet of one district.

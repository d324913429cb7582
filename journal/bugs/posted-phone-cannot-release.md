# A wiped phone in a new district cannot release a lasting record

Status: fixed

**How it showed.** In an independent test of districts, a wiped phone took back its record in another district. Twelve days later, `release` still called the
record not yet safe.

**Cause.** The hub needs receipts to prove custody, and those stay in the district where the record was written.

**Fix.** The hub sends for them, both when a wiped member asks what it wrote and when a release is refused. Its notice of asks names up to eight positions, and each device on the way asks its own peers for their receipts.

**Cost.** A few volumes of receipts cross the border. A release is still refused until they have come, which takes a round trip.

**Test.** `crates/lab/tests/stories/mended/posted-phone-cannot-release.story`.

# A district with no camps was listed as never heard from

Status: fixed

**How it showed.** An independent test of districts moved a district's only camp to another. Every search then said that there had never been news from that district.

**Cause.** A map keeps each district's number for good, and the list of news named them all.

**Fix.** It names only districts that have a camp.

**Test.** `a_district_that_has_no_camps_left_is_not_listed`.

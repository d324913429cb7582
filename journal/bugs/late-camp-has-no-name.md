# A later camp of phones stayed a bare number

Status: fixed

**How it showed.** An independent test of the operator's tools enrolled four phones in a new camp, and kept one as a spare. A kiosk then told a family "Clinic (camp 59236)".

**Cause.** Only the camp's lowest-numbered phone announced its name, and that was the spare.

**Fix.** Each device of a later camp announces the name when it starts, unless it has heard another do so.

**Cost.** Up to one more notice for each such phone.

**Test.** `a_later_camp_is_named_by_whichever_of_its_phones_is_switched_on` in `crates/replica/src/membership/camp_tests.rs`.

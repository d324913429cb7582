# A fetch of a record of over 1 MiB never ends

Status: fixed

**How it showed.** In an independent test of clients, a truck fetched a roster of 9,000 guests. After four calls at the shelter, it had neither the roster nor a
refusal.

**Cause.** A shelter's report left out a record of over 1 MiB, and did not say so.

**Fix.** A report lists the records that could not fit in it, with their sizes. The asker then asks for each by itself, which allows 4 MiB. If the record is larger than that, or than an eighth of the asker's disk, `fetch` answers `too_large`.
An inquiry also limits its report to a third of the asker's disk, so that one large record does not hold up the others. That limit is in the low byte of the inquiry's number, because stored notices are signed and cannot change their layout.

**Cost.** A large record that is asked for together with others takes a second round trip. A report cannot be resumed, so a large one needs a long pass, and relays with room for it.

**Test.** `crates/lab/tests/stories/mended/large-roster-is-never-fetched.story`, and `a_record_that_is_too_large_for_its_asker_is_refused_and_holds_up_no_other`.

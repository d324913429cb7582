# The checker excused unknown updates, lost leases and missing subjects too widely

Status: fixed

**How it showed.** A review of the checker listed three excuses that were wider than their reasons.

**Cause.** After one unanswered write, any unknown update by that device passed. One small disk anywhere freed every phone from keeping what it had read. And a writer that had let go of a sighting's subject was excused for good.

**Fix.** An unanswered write accounts for one update, which must have what was sent. A phone is held to its leases if its own disk has 32 MB, or if those records fit in a sixty-fourth of it. A missing subject is due after 2 minutes beside a shelter that has it and the phone's past.
The views of a record to which an unanswered write was really made are still not judged. The 12 hours and 32 records stay, since they are the promise.

**Test.** `an_unanswered_write_accounts_for_one_update_with_what_it_sent` and `a_record_that_was_just_read_stays_readable_if_it_fits_whatever_other_disks_there_are`, in `crates/check/tests/judge.rs`. The rule for subjects has no test of its own.

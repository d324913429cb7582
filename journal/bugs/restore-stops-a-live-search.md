# An older drive stopped a search, and the latest did not start it again

Status: fixed

**How it showed.** An independent test in Chromium found it. It happened if staff had judged a match before taking the two.

**Cause.** A later backup corrected only whole rows, so it left alone any that had a decision of this desk's.

**Fix.** A restore notes which decisions it added. A later backup takes back those that it lacks.

**Test.** `a_later_backup_starts_a_search_that_an_earlier_one_stopped_and_keeps_the_verdict_given_here` in `crates/node/src/desk_backup.rs`.

# Far names pushed out a local report

Status: fixed

**How it showed.** After 160,000 far names, a phone still had its camp's report, and no search found it. It was found by an independent test of the clients.

**Cause.** Names were trimmed oldest first, whatever records were kept.

**Fix.** A trim looks at the names in the pages that it drops, and adds again those that a kept record of the device's own camp still has, up to a quarter of all names. The names of guests who have left are not added again. Doing it for far records too kept old names of small records that had merely filled a gap, and cost a look-up for every name.

An earlier attempt added the names of all kept records again after each trim. On real processes a truck then failed to deliver in time. The machine was busy, and the cause was not found, so that attempt was withdrawn.

**Cost.** A look-up for each of the camp's records whose names are dropped. The time was not measured.

**Test.** `a_name_lasts_as_long_as_its_record` in `crates/replica/src/index/coverage_tests.rs`.

# Far names pushed out a local report

Status: open

**How it showed.** After 160,000 far names, a phone still had its camp's report, and no search found it. It was found by an independent test of the clients.

**Cause.** Names were trimmed oldest first, whatever records were kept.

**Fix.** None yet. One attempt added the names of kept records again after each trim, in a quarter of the room. It passed this test, but on real processes a truck then failed to deliver in time. The machine was busy, and the cause was not found, so the attempt was withdrawn.

**Test.** `known_bug_a_name_lasts_as_long_as_its_record` in `crates/replica/src/index/coverage_tests.rs`.

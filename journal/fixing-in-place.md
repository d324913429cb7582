# Fixing in place

Independent tests of commit `0d8df1a` showed about 190 faults. A rewrite of the replica had been begun, but it had never passed the test suite, and its
code was no longer to be had. There was no time for another, so we fixed `0d8df1a` in place, a subsystem at a time, and the worst bugs first.

That choice has one further gain. A folder or a drive of `0d8df1a` may hold the only copy of a report, and the fixes only add to their formats, so both go on
working. Links changed, so all the devices of a fleet must be upgraded. [This record](costs-of-the-first-fixes.md) has each change and its cost.

Each bug has a file of its own, and [the index](README.md) lists them. An open bug has a test that is expected to fail: a function named `known_bug_...`
with `#[should_panic]`, or a story in `crates/lab/tests/stories/open`. Such a test fails the build if it starts to pass, or fails for another reason.

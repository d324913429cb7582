# A false marker makes replicas differ on one version of a record

Status: open, not tried

**How it showed.** It was found by reading [the fix for replaced stand-ins](bug-replaced-stand-in-comes-back.md), which introduced it. An independent test then showed it through the API. One shelter set a `place`, while another set its own together with the field `again/ID`, naming an unrelated edit. Once each had both writes, the first showed only its own place, and the second showed both. Commit 0d8df1a gives the same values at both.

**Cause.** The merge believes any marker. It takes the named update to have written the field, and so takes the marked value to be replaced if another value is there. If none is there yet, it keeps the value. The result depends on the order of arrival.

**Fix.** None yet. Refusing such fields from clients would stop mistakes, but not a device that signs its own updates. The record would have to know which fields the original wrote.

**Test.** `known_bug_a_false_marker_makes_replicas_differ` in `crates/record/src/again.rs`.

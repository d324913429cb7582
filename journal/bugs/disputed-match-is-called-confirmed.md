# A disputed match was announced as confirmed

Status: fixed

**How it showed.** The camp that read this had itself said "Not them". It was found by an independent test of casework at the desk.

**Cause.** The page worked this out by itself, from one entry.

**Fix.** A notice gives the verdict as both records now have it.

**Test.** `a_disputed_match_is_not_announced_as_confirmed` in `crates/lab/tests/desk/announcing.rs`.

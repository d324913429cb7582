# The checker did not count a bare name in a search as shown

Status: fixed

**How it showed.** An independent test on real processes found writes that outran such a hit, which no simulated world had reported.

**Cause.** Only hits with a summary were added to a device's past.

**Fix.** A bare name adds the update that wrote it. If several writers gave the record that name, the checker cannot tell whose was shown, and adds none.

**Test.** `a_bare_name_in_a_search_counts_as_shown`, in `crates/check/tests/judge.rs`.

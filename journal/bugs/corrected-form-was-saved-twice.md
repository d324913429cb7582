# A check-in or a hand-out that was corrected and sent again was saved twice

Status: fixed

**How it showed.** The answer to a hand-out of 10 was lost. Staff changed it to 12 and sent it again, which took off 22.

**Cause.** A changed form has a new retry key. Only reports and sightings remembered what their forms had saved.

**Fix.** Check-ins and amounts remember it too, and ask. A corrected amount writes the difference.

**Cost and limits.** The desk remembers its last 60 forms. A check-in with a wholly different name is taken for the next guest.

**Test.** The tests `d24_` in `crates/lab/tests/desk/counting.rs`.

# A truck that had lost its disk was not given a report's text again

Status: fixed

**How it showed.** In an independent check of the promises under load, the only truck was wiped after taking a report. Four tours later the report was still only custodied, and its text was in one camp.

**Cause.** The camp remembered that it had handed the parcel to that truck, and gave it again only to a better carrier, or after 8 hours.

**Fix.** A parcel that is not yet lasting is offered again to any vehicle that once took it, if that vehicle's receipts no longer cover it. A vehicle that is destroyed says nothing, so another gets the parcel after 8 hours, as before.

**Test.** `wiped-truck-is-given-a-text-again.story` and `wiped-drone-is-given-a-text-again.story`, in `crates/lab/tests/stories/mended`, fail without the fix.

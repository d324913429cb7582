# `lost --restore` took a thin link for a vehicle

Status: fixed

**How it showed.** After 48 hours in which no vehicle had called, `lost --restore` put a replaced text back beside one that another shelter still had. It was found by an independent test of the operator's tools.

**Cause.** A past contact counted only if it had carried receipts, but a present one counted even if it was a thin link, which carries none.

**Fix.** The same kind of contact counts in both cases. A shelter that has only thin links now waits for a vehicle, as the documents say.

**Test.** `a_thin_link_is_not_taken_for_a_vehicle_that_came_without_the_text` in `crates/replica/src/membership/undoing/lost_texts.rs`.

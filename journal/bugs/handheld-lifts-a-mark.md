# Any handheld could lift a mark or hide a report, and the kiosk believed a revoked one

Status: fixed

**How it showed.** A phone set `withheld` to false, or gave a report an expiry, and the laptop obeyed. After a
revocation the kiosk still gave the place that the phone had written. It was found by an independent test of security.

**Cause.** The desk did not look at who had written a value.

**Fix.** Every reader decides by the writer: only a shelter that is not revoked lifts a mark, and only a shelter or the
record's creator sets an expiry. The kiosk says "Ask at the desk" of anyone with an entry that a revoked device wrote
to.

**Cost.** A camp with no laptop cannot lift a mark.

**Test.** `nothing_that_a_handheld_writes_lifts_a_mark_or_hides_a_report` in `crates/lab/tests/desk/protecting.rs`;
`the_kiosk_gives_no_place_that_a_revoked_device_wrote` in `crates/lab/tests/desk/protecting.rs`.

# Writing a stranded write again swallowed hand-outs, and made old news the latest

Status: fixed

**How it showed.** An independent test of the operator's guide found that a stranded recount, written again, absorbed a later hand-out, and that a stranded sighting became the latest news on the kiosk.

**Cause.** The new write took its time, and the amounts that it absorbed, from the present.

**Fix.** A stand-in keeps both from its original. A recount that may have absorbed a lost amount [is refused](ruled-stocktake-is-wrong.md).

**Test.** `a_stand_in_keeps_its_originals_time_and_absorbs_no_later_amount` in `crates/record/src/again.rs`.

# A double click accepts two reports

Status: fixed

**How it showed.** An independent test in Chromium found this. Two clicks on Accept, 120 to 350 ms apart, put a second report on the kiosk unread.

**Cause.** The next card in the tray moves under the pointer.

**Fix.** The list takes no clicks for 0.8 seconds after its page opens. That wait is the cost.

**Test.** `the_second_half_of_a_double_click_cannot_reach_the_next_card` in `crates/lab/tests/desk/visitors_drafts.rs`.

# The kiosk left people out without saying so

Status: fixed

**How it showed.** In an independent test of the desk, nine people had one name. The kiosk showed the eight who were missing, left out the one who was safe, and said that it covered everything.

**Cause.** The search stopped at its limit, and did not tell the page.

**Fix.** It looks for one more person than it shows, and the page then sends the visitor to the desk. People who are withheld do not count.

**Test.** `the_kiosk_says_when_it_leaves_people_out_and_does_not_count_the_withheld` in `crates/lab/tests/desk/protecting.rs`.

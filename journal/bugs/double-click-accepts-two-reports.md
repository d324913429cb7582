# A double click accepts two reports

Status: open

**How it showed.** An independent test in Chromium found this. Two clicks on Accept, 120 to 350 ms apart, put a second report on the kiosk unread.

**Cause.** The next card in the tray moves under the pointer.

**Fix.** None has been tried.

**Test.** The repository has no test for this.

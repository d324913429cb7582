# A narrowed search missed a departed guest

Status: fixed

**How it showed.** An independent test of the clients looked by age for a guest who had left, behind 650 namesakes. The page said "No match here yet".

**Cause.** The search for departed guests read one page, and ignored its `more`.

**Fix.** It reads on as the main search does, and says if it stops short.

**Test.** `narrowing_finds_a_departed_guest_behind_hundreds_of_namesakes` in `crates/lab/tests/desk/doubtful_cells.rs`.

# A sheet with CR line ends imported nothing

Status: fixed

**How it showed.** The command exited with 0. It was found by an independent test of the desk.

**Cause.** Only LF ended a line, so the whole file was taken for headings.

**Fix.** LF, CR and CRLF all end a line.

**Test.** `lines_may_end_in_any_way` in `crates/desk/src/exchange/sheet.rs`.

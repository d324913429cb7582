# Headings in Windows-1252 lost their columns

Status: fixed

**How it showed.** Paul Martin, 47, became "Martin", with no age. It was found by an independent test of imported files.

**Cause.** A flaw in the headings was ignored, only ZIP was recognised, one error stood for three limits, and the XML parser's own
words were passed on.

**Fix.** Each of those has its own message.

**Test.** `a_file_that_cannot_be_read_is_refused_in_its_own_words` in `crates/lab/tests/desk/misread.rs`.

# An export with no token emptied the earlier file

Status: fixed

**How it showed.** `floodline --url … export people people.xml`, with no token, replaced that file with an empty one. It was found
by an independent test of the clients.

**Cause.** The client took the redirection to the sign-in page for the file.

**Fix.** A redirected download is an error, which names the token.

**Test.** `an_export_with_no_token_leaves_the_earlier_file` in `crates/lab/tests/desk/writing.rs`.

# An open page stayed on the screen after its reader had lost the right to it

Status: fixed

**How it showed.** An independent tester, a model, left a protected guest's page open, and restarted a laptop that has a password, or demoted the reader. The name and place stayed. A paired phone that had been signed out dropped a sighting in silence.

**Cause.** The script hid a page only on a successful answer for the public. A locked laptop answers 423, a demoted reader gets 403 or 200, and a paired phone gets no answer. An unpaired browser's form was answered with a redirect, which the script takes for a save.

**Fix.** A page has the rank of the role for which it was drawn, and every answer has the reader's present rank. The page hides itself while that is lower, whatever the status. A paired browser also hides its page after 15 seconds with no answer. A form from an unpaired browser is refused with a reason, and stays filled in.

**Cost.** A volunteer who walks out of range cannot read the open page until they are back.

**Test.** The first two tests in `crates/lab/tests/desk/open_pages.rs`, and the last in `own_phones.rs`.

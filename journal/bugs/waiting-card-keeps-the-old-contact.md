# The waiting card gave a family's contact from before their report was corrected

Status: fixed

**How it showed.** A match was announced under the old name and age, with the old tent and telephone number. It was found by an
independent test of the clients.

**Cause.** The search kept the copies that it made when the report was filed.

**Fix.** The search and its card take on the report's corrections. A corrected name is sent out to a shelter again.

**Test.** `a_waiting_family_is_given_as_their_report_now_has_them` in `crates/lab/tests/desk/telling.rs`.

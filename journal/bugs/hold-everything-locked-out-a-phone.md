# A shelter with `hold_everything` locked out a phone that had a log

Status: fixed

**How it showed.** A lone phone behind NAT listed a headquarters. After 45 seconds it tried to become a member, hung up with "out of turn", and never linked again.

**Cause.** The shelter sent `WantEverything` before `Join`, but a member opens its exchange only on `Join`.

**Fix.** The wish is a field of `Join`, and the message is gone.

**Test.** `a_phone_with_a_log_joins_a_shelter_that_holds_everything`.

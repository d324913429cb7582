# One start with a fast clock left a certificate that was not valid yet

Status: fixed

**How it showed.** An independent tester, a model, started a laptop once with its clock 12 years fast. After the clock was put right, paired browsers were still shown the certificate that it had made then.

**Cause.** Only the certificate's end was checked.

**Fix.** A certificate is kept only between its two dates.

**Cost and limits.** Browsers warn of a new certificate once more when the clock is put right.

**Test.** `a_certificate_is_kept_only_between_its_two_dates` in `crates/desk/src/browsers/certificate.rs`.

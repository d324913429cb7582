# Of two confirmed men, a report kept only the dead one

Status: fixed

**How it showed.** Staff had called the two different people. It was found by an independent test of casework at the desk.

**Cause.** The link that gave way was chosen by id, and no page said so.

**Fix.** Neither link counts until one is ruled out, and the cards say that verdicts differ. We first kept the choice and only called the status disputed, but an export could not carry that doubt.

**Test.** `no_id_decides_which_of_two_confirmed_men_is_the_reports` in `crates/lab/tests/desk/latest.rs`.

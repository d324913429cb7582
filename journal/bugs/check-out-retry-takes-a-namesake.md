# A check-out that was run again with the key from its error took a namesake

Status: fixed

**How it showed.** The reply to `roster check-out` was lost. Run again with the key that the error gave, it failed, or checked out
another guest of that name. It was found by an independent test of the clients.

**Cause.** The command adds the guest's name to a key that it is given, but the key that the client library made for it had no
such ending. It also looked for the guest before it looked for the first try.

**Fix.** The command always makes its own key, and with a given key it first asks whether that has been used.

**Test.** `a_check_out_whose_answer_is_lost_never_takes_a_namesake` in `crates/cli/tests/cli/edits.rs`.

# A hand-out whose answer was lost counted twice

Status: fixed

**How it showed.** The command said that no device answered, though the write had been made. Running it again took the amount
again. It was found by an independent test of the API and the command line.

**Cause.** The client gave writes no key, and did not retry.

**Fix.** `Client::ask` gives each write a key and sends it twice more if its answer is lost. If it is still in doubt, the error
says so and gives the key.

**Cost.** Every write from the command line takes a place among the remembered keys.

**Test.** `a_hand_out_whose_answer_is_lost_counts_once` in `crates/cli/tests/cli/edits.rs`.

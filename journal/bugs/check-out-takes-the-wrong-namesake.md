# A check-out by name took the wrong one of two namesakes

Status: fixed

**How it showed.** The details of one Li Na had not reached the phone, so the other was checked out with no question. It was found
by an independent test of the API and the command line.

**Cause.** Only guests whose values had arrived were compared.

**Fix.** Guests who are pending are looked up by a search. If no search can cover them, the command asks for the guest's field.

**Test.** `a_check_out_by_name_counts_the_guests_whose_details_have_not_arrived` in `crates/cli/tests/cli/edits.rs`.

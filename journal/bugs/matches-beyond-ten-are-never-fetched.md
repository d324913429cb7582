# A standing search never sent for its matches beyond the first ten

Status: fixed

**How it showed.** In a camp with no laptop, 25 matches arrived as names alone. After three round trips, 15 were still
unavailable. It was found by an independent test of the fixes to the desk.

**Cause.** It sent only for the first ten of those that had just arrived.

**Fix.** Each match remembers how far its record has got. Ten are awaited at a time, and another takes its turn when one arrives
or is rejected.
A request leaves only at the start of a pass, so each further ten takes about two more round trips. *Send for it* on a match's
page asks for that one at once.

**Test.** `every_match_has_its_turn_to_be_sent_for` in `crates/desk/src/watches.rs` checks the turns. No test in the repository
plays it in a whole camp.

# `lost --restore` erased a lasting text

Status: fixed

**How it showed.** An independent test of the operator's tools ran the command at a shelter of another district. The lost phone's description was replaced at all three shelters that held it.

**Cause.** The command gave up every long value whose body was not on that shelter's disk. A body need reach only three shelters.

**Fix.** A text is given up only if no surviving device's receipt covers it, and a fetch of its record has gone unanswered: a carrier has brought all its news at least 2 days after the request, or 10 in a divided fleet.
The command sends for the others, and lists them. A fleet with no other shelter or vehicle does not wait. The rule is in `membership/undoing/lost_texts.rs`.

**Limits.** Holders that are cut off for longer than that, and whose receipts have never come, cannot be told from none. A request lapses after 14 days, and a later command starts the wait again.
A shelter that gets its news only by drive never gives a text up, so staff there type the field again.

**Cost.** Giving up a text takes two commands, days apart.

**Test.** The tests in `crates/replica/src/membership/undoing/lost_texts.rs`.

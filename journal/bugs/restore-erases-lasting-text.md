# `lost --restore` erased a lasting text

Status: fixed

**How it showed.** An independent test of the operator's tools ran the command at a shelter of another district. The lost phone's description was replaced at all three shelters that held it.

**Cause.** The command replaced every long value whose body was not on that shelter's disk. A body need reach only three shelters.
A first fix replaced it only after a fetch had gone unanswered for 2 days, or 10 in a divided fleet. An independent test of that fix erased the text again, with a border truck that called weekly.

**Fix.** The command replaces a missing text only if every other device has been declared lost. Otherwise it sends for the text, and once that is overdue and no receipt covers it, writes the earlier value beside it.
The wait now decides only when that happens. The rule is in `membership/undoing/lost_texts.rs`.

**Cost and limits.** It takes two commands, days apart, and the field stays pending until staff settle it. A text that comes later is in dispute with the earlier value.
A request lapses after 14 days, and a shelter that gets its news only by drive never finds a text overdue. A device that this shelter has never heard of is not counted.

**Test.** The tests in `crates/replica/src/membership/undoing/lost_texts.rs`, above all `a_text_that_comes_after_it_was_given_up_is_kept`.

# A staler phone that carries on second brings back a corrected death

Status: open

**How it showed.** In an independent test of carrying on, two phones read "dead", and only one read the correction to "alive" before their camp drowned. If that one carries on first, the other shelter ends by showing "alive or dead". The other order gives "alive". Counts, places, text and guests come back in the same way. It is what remains of [the revived corrections](carry-on-revives-corrected-values.md).

**Cause.** The stand-in for the correction does not name the lost updates that the correction had replaced. So `LastCopy::is_lost` on the staler phone takes "dead" for news that only it has.

**Fix.** None has been tried. A stand-in would have to say, for its fields, which edits of each writer it follows, and that needs a new marker. It is not enough to skip all that the first phone had seen, because that phone may have lacked the text or the room to write it again.

**Test.** The expected failure `known_bug_a_staler_phone_that_carries_on_second_leaves_a_death_corrected`, in `crates/lab/tests/lab/carrying_on/lost_history.rs`.

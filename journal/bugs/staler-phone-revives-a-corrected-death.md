# A staler phone that carries on second brings back a corrected death

Status: fixed

**How it showed.** In an independent test of carrying on, two phones read "dead", and only one read the correction to "alive" before their camp drowned. If that one carries on first, the other shelter ends by showing "alive or dead". The other order gives "alive". Counts, places, text and guests come back in the same way. It is what remains of [the revived corrections](carry-on-revives-corrected-values.md).

**Cause.** The stand-in for the correction does not name the lost updates that the correction had replaced. So `LastCopy::is_lost` on the staler phone takes "dead" for news that only it has.

**Fix.** A stand-in names each writer's last lost edit in the phone's copy, and the edits that still had values in the stand-in's fields. Every replica drops the values of the other edits from those fields, whenever they come (`crates/record/src/again/superseded.rs`). So it also holds if the phones carry on at different shelters, or if the original "dead" turns up without its correction. A value that was changed and then changed back is now written again too.
Skipping all that the first phone had seen was rejected unbuilt, because that phone may have lacked the text or the room to write it again.

**Cost.** A restored edit has a marker for every seven lost writers, and the record has a note for each of its fields. A phone's own edit is written again twice if others' edits to its record were lost. The bytes were not measured. Earlier releases ignore the markers.

**Test.** `a_staler_phone_that_carries_on_second_leaves_a_death_corrected` and `a_staler_phone_brings_back_nothing_that_had_been_replaced`, in `crates/lab/tests/lab/carrying_on/lost_history.rs`, and `a_corrected_value_stays_out_in_any_order`.

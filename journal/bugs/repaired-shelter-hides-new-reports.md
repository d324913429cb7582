# A shelter that had lost one of its own writes hid the reports that its camp made afterwards

Status: fixed

**How it showed.** A review of [the fix for older versions](repaired-keeper-shows-an-older-version.md), which caused it, found that a laptop whose lost write no other device had answered "catching up" for sightings that were made after its repair. That went on until a vehicle came or a person told it to carry on.

**Cause.** While a device waited for what it had shown, it took only the records that it made itself for new.

**Fix.** Once its log has taken back what is intact, a shelter notes the time, and the updates that it has or is known to have shown. A record is new if its create is not among those and is dated later, but not in the future. Both tests are needed: the damage may have taken the only note of what was shown, and a writer's clock may be fast.

**Cost.** One more row until the wait ends. Lists still wait, since they cannot leave records out, and so does a search whose best hit is an earlier record. A handheld or a vehicle cannot name all that it has shown, so it still withholds others' new records. Reports from a phone whose clock is slow wait until that clock has passed the time of the repair.
An earlier record can pass for a new one only if the damage took its create, the shelter has no note of that create by id, and its writer's clock was fast enough to date it after the repair. That is a further way in which [the wait can end too soon](repaired-device-stops-waiting.md).

**Test.** `a_shelter_that_has_lost_a_write_of_its_own_shows_the_reports_that_are_made_afterwards` and `an_earlier_record_does_not_pass_for_a_new_one_when_it_comes_back_or_its_writers_clock_is_fast` in `crates/replica/src/salvage/wait/tests.rs`.

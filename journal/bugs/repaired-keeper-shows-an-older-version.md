# A repaired keeper showed a new session an older version of another device's record

Status: fixed

**How it showed.** In an independent test of the repairs, a phone that keeps its camp's log showed a person as found, and left. Damage then took its cache and
its log's entry for that edit. A new session read the person as missing, as a whole record. The old session was told that the phone was catching up. A lone shelter or vehicle did the same.

**Cause.** A repair builds the view again from the log as far as its gap. Only a client's token said that this was less than the device had shown.
[An earlier fix](repaired-phone-shows-an-older-count.md) guarded only records to which the phone itself had written.

**Fix.** The repair notes what the device may have shown, from whichever of its state, its cache's journal and its log are intact (`crates/replica/src/salvage/wait.rs`). Until the view has all that, records from before the repair
read as "catching up", and so do the lists and searches that would have them. A device that has never had news of another, or whose log has all that it showed, waits for nobody.

The wait must end even if the update is gone for good. It ends on `floodline carry-on`, or once a shelter or a vehicle has given the device all that it has. If that lacks what it showed, it [waits up to 12 hours more](repaired-phone-shows-an-older-version-at-another-camp.md). If the damage took all the rows that say what was shown, any neighbour ends it.
A new session [can then be shown less than before](repaired-device-stops-waiting.md), as on a wiped device. An earlier session never is.

**Cost.** Such a device, while it is alone, withholds intact records too, since it cannot tell which ones the lost updates were to. There is one new row, and `status` has `rolled_back`.

**Test.** `a_keeper_shows_no_older_version_from_what_is_left_of_its_log` in `crates/replica/src/member/damage.rs`, and the tests in `crates/replica/src/salvage/wait/tests.rs`.

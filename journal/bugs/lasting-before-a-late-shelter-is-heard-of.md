# A write is called lasting without a shelter that nobody has heard of

Status: a limit of the model

**How it showed.** The hostile world of districts with seed 5000031 has three founding shelters and a late one. One founder is declared lost before the late shelter has met anybody.
Writes are then called lasting at two shelters (`Lasting`), and their writers let go of them (`Pledged`). They are still custodied, and go on to the late shelter once it is heard of.
District seed 23001224 also has a late shelter and a lost one, and breaks `Lasting` and `Pledged`.

**Cause.** With shelters in fewer than three camps, a write is lasting at all that there are, and a device counts those that it knows of.

**What is fixed.** Devices could stay ignorant of a shelter although somebody could have told them.

- A later device announced later shelters only until there were three sites, counting lost ones. Every device now announces those in its fleet file until five sites survive, and counts again at each ruling.
- In a fleet that was enrolled one device at a time, the first shelter knew of no other. `enrol` now updates the fleet file of each shelter whose folder has not been moved yet.

This costs up to four more certificates in such a device's notice, in a fleet with later shelters and fewer than five founding sites.

Both worlds begin with a ruling that leaves fewer than three sites, which is when a new shelter is likeliest. After such a ruling, a writer keeps its lasting writes, and a holder its bundles, for as long as 40% of its disk is free.
The writer goes on naming those writes to each new hub, which costs it about 30 bytes a write by our estimate. In seed 5000031 nothing is now dropped. In seed 23001224 a full phone still lets go.

**Why the rest cannot be fixed.** Take two runs that differ only in whether the coordinator, who has no network, has enrolled a shelter that has met nobody since. Every other device has the same inputs in both, and so gives the same marks.
Without that shelter, the write must become lasting at the two that are left. With it, the write must not. No rule can do both.

A signed list of shelters on each ruling does not help, because the shelter that rules has not heard of the late one either. Always asking for three sites would make the mark true, but no write in a smaller fleet would ever be lasting or leave its outbox.

The same two runs bound what can be done about drops. Without the late shelter, a full phone must let go at two sites, or it refuses new reports for good. So it lets go in the other run too.
No drop rests on the mark alone, though. `permit` asks for the receipts of three more durable devices, one of them a shelter, whatever the list of shelters is, and `Eviction` holds in both worlds.

**Test.** `two_shelters_are_not_enough_after_losses_if_a_phone_knows_of_a_later_one` and `a_shelter_knows_of_those_that_were_enrolled_before_its_folder_was_moved` show the fixes.
`known_bug_a_lasting_mark_waits_for_a_shelter_that_was_enrolled_late` is expected to fail.
`nothing_is_dropped_for_a_mark_that_a_ruling_has_made_easier` and `custody/lowered_bar_tests.rs` show what is kept.

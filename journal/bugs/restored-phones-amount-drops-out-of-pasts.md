# A restored phone's amount drops out of other devices' pasts

Status: fixed

**How it showed.** A phone had handed out water in 13 runs, was restored from a backup, and handed out 100 while alone. A second phone read 887, walked to a camp that lacked that hand-out, and went back to 987. Its stocktake of 880 was shown there as 980. An independent tester, a model, predicted it from the code and reproduced it.

**Cause.** A record names only each device's four writers with the highest numbers, and `Record::newest` took those to imply the rest. A device that has lost its disk goes on from a low number, so its newest writer was dropped at once and implied by nothing.

**Fix.** How records merge is frozen, so the list stays as it is. Once any device has four writers in it, a reader relies on it only on a log's word, and its past is otherwise the frontier of its view.
A log notes each device that has used a number twice, whichever branch arrives first. For a record with no such device at a horizon, a hub gives its members copies whose `valueless` list has the editors. A 0.3.0 member reads that list correctly.
A handheld's log forgot old writers by number in the same way, so as a hub it could not place a wiped phone's next write. It now also keeps each device's writer that came last.

**Options.** The first fix always fell back on the frontier. That broke the story `sighting-after-reading-a-busy-count`, in which a sighting then waited for a drowned update that its phone had never shown. A note in the record that a dropped writer was not implied would depend on the order of merging, and would miss a low writer that arrives first.

**Cost.** A write waits for all that its device's view had, as in the [known bound on exact pasts](bounds-on-exact-pasts.md), after a read of a count with over 12 writers of amounts and four on one device, unless a log vouches for it. None does if that device has ever lost a disk, if the hub runs 0.3.0 or has let go of a part of its log, or if a phone with no log has followed the record past a new writer since its last copy.
Such a copy is about 8 bytes longer for each editor. In a log from before format 16, a branch that overtook the other within one segment is not noticed. A handheld that skips to a peer's base does not know which writer came last, and a wiped phone's write then waits for a vehicle.

**Test.** `a_past_has_an_amount_that_a_device_added_after_it_had_lost_its_disk` and `a_phone_that_forgets_old_writers_keeps_the_one_that_a_wiped_device_writes_with` in `crates/replica/src/client/past_tests.rs`.

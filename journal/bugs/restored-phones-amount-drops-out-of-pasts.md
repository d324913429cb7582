# A restored phone's amount drops out of other devices' pasts

Status: fixed

**How it showed.** A phone had handed out water in 13 runs, was restored from a backup, and handed out 100 while alone. A second phone read 887, walked to a camp that lacked that hand-out, and went back to 987. Its stocktake of 880 was shown there as 980. An independent tester, a model, predicted it from the code and reproduced it.

**Cause.** A record names only each device's four writers with the highest numbers, and `Record::newest` took those to imply the rest. A device that has lost its disk goes on from a low number, so its newest writer was dropped at once and implied by nothing.

**Fix.** How records merge is frozen, so the list stays as it is. `newest` no longer uses it once any device has four writers in it, and the reader's past is then the frontier of its view.
A handheld's log forgot old writers by number in the same way, so as a hub it could not place a wiped phone's next write. It now also keeps each device's writer that came last.

**Options.** A note in the record that a dropped writer was not implied would depend on the order of merging, and would differ from 0.3.0's copies. Naming every writer of that device that the log knows is possible only on a shelter, and names about as much as the frontier does.

**Cost.** A write that follows a read of a count with over 12 writers of amounts, four of them on one device, waits for all that its device's view had. That is the [known bound on exact pasts](bounds-on-exact-pasts.md), reached sooner. A handheld that skips to a peer's base does not know which writer came last, and a wiped phone's write then waits for a vehicle.

**Test.** `a_past_has_an_amount_that_a_device_added_after_it_had_lost_its_disk` and `a_phone_that_forgets_old_writers_keeps_the_one_that_a_wiped_device_writes_with` in `crates/replica/src/client/past_tests.rs`.

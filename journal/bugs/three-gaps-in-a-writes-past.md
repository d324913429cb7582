# A stocktake from a device that is ahead, a shelter's links, and a missing text

Status: fixed

**How it showed.** An independent tester, a model, listed three leads from reading the code. Each was confirmed by reading, and has a unit test.

| fault | fix |
| --- | --- |
| A client read a count at one device, and sent a stocktake with that `version` to a device that lacked a hand-out. The hand-out was later taken off the new count | A stocktake is refused if its version has at least as many updates as the device's copy, and is another |
| A shelter answered `/v1/links` without adding the linking updates to its past, though a phone did | It adds them, at the cost of reading the linked records |
| When a write was listed to be written again, a text whose body was missing became an `unset` | The field is left out |

A version that has fewer updates than the device's copy, and yet has one that the copy lacks, cannot be told from an older one. The old count then stays as a dispute, if the copy has had any amounts.

**Test.** `a_stocktake_from_a_read_at_a_device_that_is_ahead_is_refused`, `a_link_that_a_shelter_has_listed_is_in_its_past` and `an_own_text_that_a_phone_has_lost_is_not_listed_as_a_removal` in `crates/replica/src/client/past_tests.rs`.

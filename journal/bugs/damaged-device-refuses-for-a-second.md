# A device that found damage just after it started refused requests for a second

Status: fixed

**How it showed.** With 48 KB of its store zeroed, or one bit flipped, a shelter under load answered "the data folder is damaged" for up to 0.9 s, and then repaired itself. Nothing was lost. It was found by independent checks of the promises.

**Cause.** `Device::run` opened a failed disk at most once a second, even the first time, and refused requests while it waited.

**Fix.** New damage is repaired at once. Requests stay in their queue, and the reads that were under way are made again afterwards. A write whose own commit met the damage still fails. Damage that comes back within an hour is treated as before, so that a read which always meets it gets an answer.

**Cost.** None.

**Test.** `a_read_waits_for_the_repair_of_new_damage_but_not_of_damage_that_keeps_coming_back` in `crates/node/src/device.rs`.

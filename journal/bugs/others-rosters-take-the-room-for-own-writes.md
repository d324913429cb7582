# Other devices' rosters took the room for a phone's own writes

Status: fixed

**How it showed.** An independent tester, a model, had a phone of 4 MB read rosters of about 4 KB, and check one guest into each. It refused every write after about 90 KB of its own, though it is promised a sixteenth of its disk.

**Cause.** A lease was admitted without the room that is set aside for the device's own writes, and an edit then made it permanent with no check.

**Fix.** A lease must leave that room free, as any other copy of others' values must (`Replica::borrow`). The check cannot be made at the edit, which may neither be refused nor make a readable record unavailable.

**Cost.** A phone whose permanent copies of others' values take over an eighth of its disk, and which is down to that reserve, keeps no new lease. It reads such records from its hub, and out of range it shows only its own edits to them.

**Test.** `other_devices_rosters_leave_a_phone_the_room_for_its_own_writes`, in `crates/replica/src/member/headroom.rs`.

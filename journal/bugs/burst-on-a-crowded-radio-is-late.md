# A burst on a crowded radio is late to its third disk when devices also fail

Status: fixed

**How it showed.** `hostile --crowded-radio --harm passing --from 21000 --seeds 400` broke `ThreeDisks` in 9 worlds at 0d8df1a, and in 15 at 83838f7.

**Cause.** We counted the bytes on each link in nine of those worlds, and found three causes.

- A hub took an honest writer for a liar, for ten minutes, if one request for a write was lost with a link. It then stopped hushing the camp for that writer, and the log had most of the radio.
- A writer that joined a hub again mentioned all its fresh writes, and the hub copied them all again, the oldest first. Most were on three disks already.
- A laptop that came back traded with the hub that had taken its place for 45 seconds before it could be hushed, as if it were a passing vehicle.

**Fix.** A member's debt is now one of bytes, and it is trusted while it keeps sending heavy writes (`hub/debts.rs`). A hub tells a writer when stand-ins have its write. Only a vehicle is spared a hush.
That leaves 1 of the 400 late. There the hub changes twice, and each change costs about ten seconds of the radio and the copies that were on their way.

**Last fix.** [Each writer now keeps its own queue](../writers-own-their-copies.md), so a change of hubs repeats one window of writes at most. That replaced the debts.

**Cost.** One short message for each write that is passed round. A member that sends 16 KB every 20 seconds can keep its camp hushed, which heavy writes could do before.

**Test.** `a_burst_on_a_slow_radio_is_in_time_when_devices_also_fail` fails without the fix. So does `a_burst_on_a_slow_radio_is_in_time_when_the_hub_changes_twice` without the last fix. Both are in `crates/lab/tests/lab/promises.rs`.

# After heavy damage, a new session's write does not depend on what the device had shown

Status: fixed

**How it showed.** An independent test destroyed a phone's cut or its write cursor, wherever its name appeared in the store, and went on in a new session. Another camp showed the phone's next sighting before an edit that the phone had shown.
Its stocktake of 50, of a supply whose hand-outs it had forgotten, ended as a dispute between 74 and 24. Such a stocktake [is now refused](repaired-laptop-takes-a-hand-out-twice.md).

**Cause.** A repair that empties the cache starts the device's past afresh, as a lost disk does. Only an earlier session's token carries it over.

**Fix.** From its first start after the repair, a handheld or a vehicle counts as shown the other devices' updates that its intact rows name (`resume_past`). That alone changed nothing, because a hub places a write
as soon as it has the positions that the write names, and the emptied cache has none. So the write also names a position that no log has (`name_lost_positions`), and every hub then goes by the updates.

We first made hubs check the updates of every write. One of 852 worlds with damaged disks then held a sighting back for good, so a write's list of updates can name more than its positions do. The device's own lost writes are left out, since the damage may have taken their last copies.
What no intact row names is forgotten, as with a lost disk.

**Test.** `no_camp_shows_a_write_made_after_a_repair_before_what_the_phone_had_shown` in `crates/replica/src/salvage/wait/tests.rs`.

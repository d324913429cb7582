# One phone's folder on two devices stopped the camp's other phones from reading

Status: fixed

**How it showed.** A phone's folder was copied to a second phone, and both ran in one camp. In 4 of 14 runs on real processes, a third phone could read nothing new from the laptop for the 90 seconds that it tried. The laptop listed the copied phone twice.

**Cause.** A hub hangs up a member's old link when the same device joins again, so the two copies displace each other. The one that is out then dials the hub through any repeater, and its twin can be that repeater. Hanging up the old link also closed the new one, which ran through it, and `admit_member` went on to admit a member with no link.
That member could be appointed a keeper. No closing link would dismiss it, and the health check passes over a keeper that has no exchange. A hub answers a phone only once two keepers have what the answer rests on, so every answer was held back.

**Fix.** `admit_member` admits nobody if the new link has gone with the old. The two copies still displace each other now and then, and nothing warns of the copy. The writes of both reach the laptop.

**Test.** `two_devices_with_one_folder_hold_up_no_other_phone_and_lose_no_write` in `crates/replica/src/hub/copied_tests.rs`. Before the fix, the third phone could not read with 31 of 60 seeds of that camp. After it, the third phone read in all of 16 runs on real processes.

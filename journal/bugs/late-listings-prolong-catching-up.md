# A repaired phone said "catching up" for as long as its records trickled in

Status: fixed

**How it showed.** World 2003233 with seed 2 ended with a small phone still catching up, 52 hours after its repair. The world began to fail when hellos grew by a few bytes, which changed what fitted in each pass.

**Cause.** The phone was its own hub, and its log had skipped its earlier writes. A shelter named two or three of those records at each pass, for 26 hours, and each name began another day of waiting. The phone had no room for the last two records. Reading either gave "catching up" whenever an old token renewed the doubt about what the lost disk had shown, because that read ignored the end of the recovery's wait.

**A wrong guess.** The first patch remembered which listings had been dropped for lack of room. A trace showed that no listing had been dropped.

**Fix.** Records that a shelter names late share the wait that began when the hub reported its gap. A record that is being taken back is "catching up" only during that wait. The phone still takes it back afterwards.

**Test.** `a_repaired_phone_with_no_room_for_its_own_records_stops_catching_up`, and `records_that_shelters_name_one_by_one_share_the_first_wait`.

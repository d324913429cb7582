# A full phone that is alone says "catching up" for days after a restore

Status: fixed

**How it showed.** Hostile world 97044874 broke `Running` after an unrelated change of timing. It had passed by luck: with the seeds 1 to 8 for its keys, `d0c3401` fails it 6 times.
A phone of 939 KB, more than half of it pledged copies, is rolled back and then stays alone. Two days later its old session is still told that it is catching up. Nothing is lost.

**Cause.** The phone is its own hub, and learns of the records that it wrote on the lost disk only a few at each pass. Each record that it takes back starts the day's wait for its bodies again (`take_back_record`).

**What was tried.** Keeping the earlier deadline for postponed records, and for supplements to a listing. Neither was enough, so the wait is also renewed by some other listing.

**Fix.** The world has passed with all of 14 seeds since the changes to what a full device keeps and sends. We did not find which change it was. Each record that is listed late still renews the wait.

**Test.** `a_full_lone_phone_catches_up_after_a_restore` and `writes_are_marked_among_few_shelters_and_full_phones`, in `crates/lab/tests/lab/promises.rs`.

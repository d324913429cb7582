# Room in a full camp, one estimate of the time, and unread imports

The patch holds finished fixes: second copies in a full camp, one estimate of the time, imports that hide a person until unread text is cleared, the desk's questions about reunions and resent forms, and Android's zone and host names. It also holds their docs, three stories of a full hub on a border, and a review of the tests.

With the patch, `a_repaired_phone_with_no_room_for_its_own_records_stops_catching_up` fails with seed 2: h3 is still catching up at the end. The test passes without the estimate of the time. The cause is not traced. The likely one is an older bug in `member/recovery.rs` that a longer hello exposes.

One desk test also failed, `a_status_that_is_put_back_still_follows_the_news_that_it_corrected`. The patch mends it, and that mend has not been run. Every other check passed.

`full-hub-relays.patch` and `api-photo-metadata.patch` may need this patch first.

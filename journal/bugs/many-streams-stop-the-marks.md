# A valley that had had many runs of hubs stopped marking writes

Status: fixed

**How it showed.** An independent test restarted trucks 4,400 times. A camp with two laptops then marked no write until a vehicle came. By reading, a receipt outgrew a notice at about 40,000 streams, and every link was dropped at 65,536.

**Cause.** Every run of a hub leaves a stream for good. A member that joined gave a receipt for each, and the hub ignored new streams after 4,096, its own included. The other two limits were fixed numbers that nothing kept within.

**Fix.** A hub keeps receipts for any stream that its log has or that a writer awaits. A member gives receipts for its latest 1,024 streams, and for others when it is asked.
A receipt that is too long goes on in the next volume. A peer may have 524,288 streams, and a message may be 8 MB.

**Cost.** Streams are still never retired, so a pass that brings anything new takes about 6 bytes for each. A hostile member of the fleet can make a peer buffer 8 MB for a link, where it was 1 MB.

**Test.** `writes_are_marked_in_a_camp_whose_two_laptops_hold_very_many_streams` in `hub/evidence.rs`, `a_week_of_very_many_streams_is_pledged_whole_in_notices_that_peers_accept` in `volumes.rs`,
and `a_peer_that_has_had_very_many_streams_keeps_its_link` in `exchange/summaries.rs`, all in `crates/replica/src`.

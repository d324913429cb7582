# A shelter that stopped just after a message arrived never announced it

Status: fixed

**How it showed.** A run of CI failed in `a_message_stays_unread_where_the_person_is_when_the_camp_that_logged_them_reads_it`, which had passed on the same commit. That test kills a laptop just after a message has reached it. The message was on its disk afterwards, but no page announced it.

**Cause.** At a start, the inbox read only the records that its own camp had made, and a stored list of the others that had unread notices. That list was written some time after a message's arrival, so a kill in between lost the announcement for good. A feed of changes that had skipped some had the same effect. Messages are also for a camp that another has logged the person in, and for one that has only written a message about them.

**Fix.** Whenever a shelter's inbox may have missed a change, it reads every camp's records. The test that failed is unchanged.

**Cost.** With 20,000 reports and 5,008 sightings from another camp, a start took 1.7 to 1.9 CPU seconds until it was idle, against 0.7 to 0.9. Those are three alternating runs of development builds. The device answers meanwhile, but announces messages only afterwards.

**Tests.** `a_message_on_another_camps_record_is_announced_though_the_desk_did_not_see_it_arrive` and `a_reply_that_the_desk_did_not_see_arrive_is_announced_to_a_camp_that_has_only_written`, in `crates/lab/tests/desk/casework.rs`, store the message with no desk running, so they do not depend on the moment of a kill.

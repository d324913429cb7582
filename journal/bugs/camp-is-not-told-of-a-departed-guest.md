# A family in a camp with no laptop was never told of a guest who had left

Status: fixed

**How it showed.** In an independent test of the desk, a report was filed at a phone whose camp had forgotten a roster. The shelter's desk offered the guest who had checked out of it, but the phone never did.

**Cause.** A shelter answered a search that was sent out with present guests only, and a hub indexed only those in an answer. A hub with no copy of a roster also hid a name as soon as its guest left.

**Fix.** The shelter searches for departed guests too, and the hub indexes the names in their `left-as` marks. A search for departed guests lists such a name as a lead if the roster is not there. A client that unsets a guest through the API must write that mark, as the desk and the command line do, [for an answer to name the guest](guest-who-left-with-no-note.md).

**Cost.** A shelter searches twice for each name that is sent out, and its answer can have more rosters, within the same limit. The messages are as before.

**Test.** `a_search_that_is_sent_out_finds_a_guest_who_has_left` and `a_guest_who_comes_and_goes_on_a_forgotten_roster_is_a_lead_only_among_the_departed` in `crates/replica/src/index/mod.rs`. `a_guest_who_has_left_is_still_found_whenever_the_hub_restarts`, beside them, checks that a restart loses neither.

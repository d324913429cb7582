# A shelter that is 71% full drops the texts that it had fetched

Status: fixed

**How it showed.** In an independent test on real processes, a record that was edited in another district ended whole at only two shelters.

**Cause.** `drop_answers` treated a shelter like any other device that is short of room.

**Fix.** Under [the one rule for drops](../one-rule-for-drops.md), a shelter never drops its only copy of a text.

**Cost.** A shelter also keeps the texts that were only pushed or relayed through it. This was not measured.

**Test.** `a_shelter_keeps_a_fetched_text_however_short_of_room_it_is`, and `Eviction` in every story and world.

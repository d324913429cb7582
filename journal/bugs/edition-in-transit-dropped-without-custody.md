# A carrier drops an edition, or a segment in memory, without proof of custody

Status: fixed

**How it showed.** District world 5000153 broke `Eviction`. Its test was later deleted while it still failed.

**Cause.** There were two. Editions in transit, and all segments in memory, were always spare. The checker was also wrong: for an update with no body, it wanted three holders of the camp's segment before an *edition* could go.
In that world, five other devices had the same edition when it was dropped.

**Fix.** Both kinds are pinned like any other copy. An edition counts its publisher, its witness, the peers whose logs have it, and the receipts for its segments.
With only that, the world still failed, at a drop that 13 other devices covered. The checker now asks for three other holders of the summaries, as it always did for updates with bodies.
The world then failed at a third drop: the phone dropped from its *log* a segment that two other devices had, and four other shelters had only as an edition.
`Sheltered` took a shelter's receipt for a later position as proof of all the earlier segments. For a drop, it now counts only the shelters of the stream's own district.

**Cost.** Editions use some of the room for pinned copies. A phone that is posted to another district keeps the segments for which it had too few receipts when it left. Neither was measured.

**Test.** `an_edition_and_a_segment_in_transit_are_each_pinned_until_they_have_custody` and `a_segment_beyond_its_share_stays_until_three_other_devices_have_it`. `a_tiny_phone_at_a_border_keeps_on_its_disk_what_is_not_custodied` plays the world.

# Revoking a shelter took its camps off the map, and published the people whom it had made expire

Status: fixed

**How it showed.** An independent test of the operator's tools set a camp's position at one shelter, and revoked that shelter. The position vanished from another shelter's overview.
A record that the shelter had made expire came back on the kiosk and in exports. If the shelter had corrected another's position, the wrong one came back with no remark.

**Cause.** Whatever a revoked shelter had said was ignored, since a thief may have said it. No device can tell the two apart, so ignoring it is as often wrong as believing it.

**Attempts.** Using its positions for camps with no other [let a thief steer ferries](thiefs-positions-steer-the-ferry.md), and was withdrawn. Listing them for staff to set again left the map empty.

**Fix.** Positions and expiries now follow the rule for a revoked device's other values: staff see them flagged, nothing acts on them unseen, and `revoke --undo-since` supplies the time of the theft.

- The map draws such a position with the label "unconfirmed", and the overview lists it even where it replaced another. Plans ignore it.
- A position's revision is now the time at which it was set, so its stored form is unchanged. `--undo-since` sets again those from before the theft.
- Such an expiry keeps its person from the kiosk, paper and exports, as one does while the clock is in doubt. Staff still see the record, so a thief cannot hide a report from them.

**Cost and limits.** A person whom a thief has made expire stays hidden from the public until the undo, as one whom a thief has marked does. As with edits, the time is by the stolen device's clock,
and `always` covers one that was set back. A position that an earlier release set counts as older than any theft but `always`.

**Test.** `a_revoked_shelters_positions_stay_on_the_map_and_those_from_before_the_theft_stay_in_use` and `a_revoked_shelters_expiry_keeps_a_person_from_the_public_until_it_is_undone` in `crates/lab/tests/desk`,
and `a_revoked_shelters_correction_is_shown_beside_the_position_that_it_replaced` in `crates/replica/src/encounters/tests.rs`.

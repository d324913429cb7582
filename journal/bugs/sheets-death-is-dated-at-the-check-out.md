# A sheet's later death or injury was outranked by earlier sightings

Status: fixed

**How it showed.** An independent test of the clients found it. A guest whom a later sheet called dead stayed "Injured, Hospital". One who was injured stayed "Alive" on the kiosk.

**Cause.** The status took the time and the label of the guest's check-out or check-in, which the sighting had answered.

**Fix.** It has the label of its own update, and the date of its row.

**Test.** `a_sighting_does_not_answer_a_death_or_an_injury_that_a_sheet_gives_afterwards` in `crates/lab/tests/desk/backdated.rs`.

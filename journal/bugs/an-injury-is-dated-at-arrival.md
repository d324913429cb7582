# A sheet's injury is dated at the guest's arrival

Status: fixed

**How it showed.** An independent test of the desk imported an injured guest who had arrived six days ago. The kiosk gave a sighting from three days ago.

**Cause.** News that came with a new guest took the time of the check-in.

**Fix.** It is as of the row's date, or else of the import, as for any other guest.

**Test.** `a_new_guests_injury_is_as_of_its_row_or_else_of_its_import` in `crates/lab/tests/desk/backdated.rs`.

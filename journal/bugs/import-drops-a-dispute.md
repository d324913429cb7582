# Another fleet took one account of a dispute for the truth

Status: fixed

**How it showed.** A guest's age was in dispute, 41 or 14. Another fleet imported the export with no remark, and its kiosk gave her place. It was found by an independent test of the clients.

**Cause.** No import kept the column `disputed`.

**Fix.** A row of another fleet's export keeps that cell in its notes, with a remark. If another account may be a child's, the guest's age becomes the range of them all. A later export takes both away once the dispute is settled.

**Test.** `another_fleet_keeps_the_other_account_of_a_dispute_and_gives_no_place_for_a_child` in `crates/lab/tests/desk/sheets.rs`.

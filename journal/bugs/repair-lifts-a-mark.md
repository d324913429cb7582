# A repair or a restore showed somebody whose mark it lacked

Status: fixed

**How it showed.** After a repair, and during `drive take`, the kiosk gave the place of somebody who was marked. It was
found by an independent test of the documents' claims.

**Cause.** A public browser has no session token, and the device did not otherwise remember that it had a gap.

**Fix.** A repair and a drive each raise a `Doubt`, which outlasts a restart. While there is one, nobody is shown on the
kiosk, on paper or in an export.

**Cost.** Those stay closed until the device has caught up with another, the drive is in, or staff overrule it.

**Test.** `a_laptop_that_has_been_repaired_shows_nobody_until_its_staff_accept_that` in
`crates/lab/tests/desk/protecting.rs`; `a_laptop_shows_nobody_while_it_has_only_part_of_a_drive` in
`crates/lab/tests/desk/protecting.rs`.

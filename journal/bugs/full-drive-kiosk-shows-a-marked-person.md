# A shelter on a full drive showed a person whom its own camp had marked

Status: fixed

**How it showed.** In an independent test of the operator's tools, a phone in range marked somebody after the laptop's drive had filled. The kiosk and the export still gave her place.

**Cause.** A device that cannot write takes in no updates, and still vouched for its marks.

**Fix.** It reports the doubt `read_only`, unless its fleet has no other device.

**Cost.** Its kiosk, prints and exports of people stop until the drive has room. Staff can still search.

**Test.** `a_shelter_that_can_store_no_mark_doubts_its_marks_until_it_can` in `crates/replica/src/doubts/tests.rs`.

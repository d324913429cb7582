# A volunteer could write under a shelter's name

Status: fixed

**How it showed.** A volunteer joined as "south-desk", and its report of a death was shown as that shelter's. An independent security test found it.

**Cause.** Nothing compared a volunteer's name with the fleet's.

**Fix.** A shelter refuses a name that differs only in case or punctuation from that of a device that the coordinator enrolled. It may not know of them all, so every device also shows such a volunteer as "volunteer NUMBER (NAME)".

**Test.** `a_volunteer_cannot_pass_for_one_of_the_fleets_devices` in `crates/cli/tests/cli/rulings.rs`.

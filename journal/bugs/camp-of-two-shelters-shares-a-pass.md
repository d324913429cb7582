# With two shelters, a camp's phones shared a truck's pass with their laptop

Status: fixed

**How it showed.** The real-time test of a pass saw a truck link to more than one device of a camp, in a fleet of two shelters.

**Cause.** With fewer than three shelters, a keeper that sees a bundle on fewer than three disks dials vehicles itself, in case its hub has no room. All that a truck brings from the one other shelter is such a bundle.

**An attempt that failed.** `f09ed74c` counted the laptop as a holder in advance, and still saw two links in one run. It was withdrawn, and its test was deleted. The likely reason, from reading the code, is that receipts arrive one at a time: with only one of them, the count is two even with the laptop.

**Fix.** A keeper whose hub is a shelter with room leaves vehicles to it, whatever the count, and gets any third copy from that shelter. Its cost was not measured.

**Test.** `a_camp_meets_a_truck_as_one_in_a_fleet_of_two_shelters`, put back unchanged.

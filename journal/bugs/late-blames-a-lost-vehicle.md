# `late` blamed the contacts of lost vehicles, and short passes had shares of 1,600%

Status: fixed

**How it showed.** A model that was measuring runs with faults found both. `floodline-lab late` charged hours to contacts of a truck that had been destroyed, as having had "room to spare".
The summary of a run with six short passes said that duplicates were 1,773% of them.

**Cause.** `late` took its earliest paths from the scenario's contacts alone, though the physical limit leaves out every device that is down. It also counted a carrier as holding a summary for good, even after its disk was wiped.
The summary divided the duplicates, cuts and beacons of the whole run by the bytes of the short passes.

**Fix.** `late` removes from each contact the time for which either device is down, and follows no journey to a shelter that is lost. If a carrier no longer had the summary, the hours are charged to that carrier.
The short passes are charged with no more than they moved, and the waste that is known only for the whole run is one line, marked "at most".

**Cost.** None for devices. A camp still counts as present when all its devices are down. The bound on the useful share is zero in a run that has only a few short passes.

**Test.** `nothing_is_charged_to_a_contact_whose_vehicle_was_down`, `a_wiped_carrier_is_charged_in_place_of_its_contact` and `one_short_pass_is_charged_with_no_more_than_it_moved`.

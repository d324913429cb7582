# A full phone's write stayed saved beside the only shelter of its fleet or district

Status: fixed

**How it showed.** Four of 200 harsh worlds with tiny disks and only drives ended with a write that was on three disks and still *saved*. An independent test had seen the same once on real processes, in a district with one shelter.

**Cause.** A writer believes a position only on a second device's word. A full phone cannot check it in its own log, so its hub asks by notice, and only shelters answered. If the hub was the only shelter that the notice could reach, nobody did.

**Fix.** A vehicle answers too, while only one shelter in the asker's district holds the position.

**Cost.** Such a vehicle publishes one more notice, of about 18 bytes a write. An earlier release refuses that notice on a drive.

**Test.** `a_vehicle_confirms_by_drive_the_positions_that_a_fleets_only_shelter_gave`.

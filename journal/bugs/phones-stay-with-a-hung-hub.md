# Phones had not left a hung hub after 45 seconds

Status: not reproduced

**How it showed.** It was seen in one trial, when a hub whose replica hung still sent beacons.

**Attempts.** A hub has since been made to withdraw its beacon after 5 seconds of hanging. In one run of `2162ba2` on real processes, a laptop's file system was frozen under it. Its four phones had another hub, and all found a new sighting, 8.7 seconds later. The first trial's delay was not traced.

# A lost copy was not made again for 8 hours, though empty trucks called

Status: fixed

**How it showed.** An independent test declared one of three laptops lost, and a truck. A lasting write stayed on two disks through several tours of an empty truck.

**Cause.** A parcel counted every carrier that it had ever been handed to, though those had let go or been lost. With no further shelter to reach, only a timer offered it again.

**Fix.** Once every remaining site has a parcel, and receipts show fewer than three holders, it is offered to any vehicle at once. Carriers that are declared lost no longer count.

**Cost.** In a fleet with fewer than three shelters, vehicles take on third copies up to 8 hours sooner.

**Test.** `third-copy-goes-to-the-next-truck.story`.

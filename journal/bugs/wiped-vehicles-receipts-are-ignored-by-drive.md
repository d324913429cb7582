# A write stays saved after vehicles are wiped, if only a drive joins them

Status: open

**How it shows.** `floodline-lab hostile --harsh --from 77030179 --seeds 1` leaves a write *saved* for good, and fails at `f9cbe280` too. In its shrunk story, only a drive joins a camp to two vehicles.
Both are wiped, and then store a new write, which is thus on four disks. It is still *saved* after nine days. The story passes without either wipe, and fails with five of the seeds 1 to 8.

**Test.** The story `wiped-vehicles-receipts-are-ignored-by-drive` is expected to fail.

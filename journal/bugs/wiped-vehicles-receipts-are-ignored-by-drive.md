# A write stays saved after vehicles are wiped, if only a drive joins them

Status: fixed

**How it showed.** `floodline-lab hostile --harsh --from 77030179 --seeds 1` left a write *saved* for good, and failed at `f9cbe280` too. In its shrunk story, only a drive joins a camp to two vehicles.
Both are wiped, and then store a new write, which is thus on four disks. It is still *saved* after nine days. The story passes without either wipe, and fails with five of the seeds 1 to 8.

**Cause.** The versions of a device's receipts start again on a new disk, and others ignore a receipt below the version that they have. On a link, the device is sent its old receipt, and outbids it.
From a drive it ignored its own receipts, so as not to wait for positions that the drive may lack. Its new receipts then counted only once their versions had passed the old one.

**Fix.** A device outbids a receipt of its own that it finds on a drive. It still does not wait for the positions in it.

**Test.** The story `wiped-vehicles-receipts-are-ignored-by-drive`.

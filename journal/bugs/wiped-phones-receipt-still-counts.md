# A wiped phone's receipt still counts

Status: a limit of the model

**How it shows.** A review of the journal found it. A phone pledges a write and is wiped, out of everybody's range. The write is later marked on the strength of that receipt, when two disks have it.

**Cause.** A receipt stands until its holder is declared lost, or meets a device that has the receipt and withdraws it. Until then nobody can tell a wiped phone from one that is merely away.
The write is as safe as one that was marked a moment before the wipe: it has used up one of its two losses.

No device can tell this story from the same one without the wipe, in which the mark is due. Counting only the holders that are in range would leave a fleet of small camps with no marks at all.

**Test.** The story `wiped-phones-receipt-still-counts` is expected to fail.

# Freeing a device that signed a write which nobody takes

Release 0.3.0 could sign [an edit with a repeated note](bugs/one-edit-strands-later-writes.md). The fix had to bring out all the writes of a device that was already stranded, in a fleet whose other devices may still run 0.3.0.

## Options

Only the last was built. The others were rejected by reading.

| option | why not |
| --- | --- |
| Receivers accept the edit | A 0.3.0 device could neither verify nor forward it, so it would block every log that took it |
| Write the edit and all later writes again, as stand-ins | They get new ids, a stocktake can be refused, and other phones' writes that depend on the old ids or positions stay held back |
| Treat the stream as damaged, and repair | The positions after the edit are given up, but members' signed pasts name them. The device would also withhold its records and close its kiosk |
| Sign the edit again under the same id and position | Chosen |

The last is safe because no other log ever took the edit, or any later position of its stream. So the device is not signing a second history that anybody has.
A writer's chain need not be continuous from one segment to the next, so later writes keep their signatures. That matters, since a hub may already hold some of them back. A stream's chain must be continuous, so the rest of that one stream is signed again, in parts of 1/32 of the disk.

## What the real processes showed

A laptop, three phones, a truck and two far shelters ran with the writer on 0.3.0, which was then killed or stopped, and upgraded. The writer was the laptop or a phone, and its peers ran either release. Each run made 45 sightings on three devices.

- **Wrong guess: a peer should always keep its link.** With the laptop stranded and its keepers skipping the edit, the camp stayed with a hub whose log nobody could copy. None of its phones' 24 sightings reached South. With 0.3.0's keepers, which dropped it and elected a phone, 18 did. So a member still leaves its own hub for this fault.
- **Wrong guess: only the stranded device is harmed.** Once it has sealed the edit, it cannot open that segment, and silently leaves its updates out of a member's refresh. One phone's cache stayed at two of a record's three updates after the upgrade. The mended device now lists that segment's records, and sends new copies of them to each member that keeps one. It also builds its own index again.
- A hub must answer a member's bad write, or the member stops after 32 unanswered ones. The later writes are then held back on three disks.

## What is left

A drive that was filled while the device was stranded has the stream's later segments with their old signatures. A device that has only the first mended segments, and then takes that drive, sees two histories and names the device in its status. Nothing is lost. A refilled drive gives the mended segments first.

# A small hub refuses or drops a short text that it sent for

Status: fixed

**How it showed.** In a valley of real processes, a text of 4 KB that a phone of 0.6 MB had fetched was still pending after 16 rounds of the trucks. The camp's phones had 30 to 40% of their disks free.
It happened in some runs only, and we did not trace that run. A story with phones as full shows the same outcome.

**Cause.** A fetched text claimed room as a carried bundle does, so it had to leave 24% of the disk, and another 10% for a log that might never grow. In the story, the hub had 34% free and refused 1.5 KB at every pass.
From reading the code, a text that did arrive was also dropped after three days on any disk with under about 40% free, whether or not its reader had been back.

**Fix.** A text that the device itself has asked for ranks with summaries, if it is within a thirty-second of the disk. The latest such texts stay, within that share, until second copies would need the room.

**Test.** The story `tight-hub-takes-a-fetched-text`.

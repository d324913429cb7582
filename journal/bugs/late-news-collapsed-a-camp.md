# Late news that freed thousands of writes collapsed a camp

Status: fixed

**How it showed.** Fifty posted phones had 24,000 writes held back. A truck brought the news that they waited for, and the laptop hung for 12 seconds. Five minutes later 18,791 writes were still not custodied, and the laptop's log had 146,000 entries.

**Causes.** Three met.

1. The hub placed the whole backlog at once. Each position queues a message for the writer and for each keeper, until the keepers have it. A member with over 4,096 queued loses its link, so the hub dropped its own keepers: 131 links in one run.
2. Every phone that came back handed its writes in again, and the hub placed each again unless its entry was still loose.
3. Each returning phone made the hub decode every segment that had one of its own creates. Decoding was over a third of the laptop's profile.

**Fix.** A hub stops placing a backlog while 512 positions wait for its keepers. A write that the hub holds whole keeps its position. A segment's list of records tells creates from edits, so a phone's own creates open nothing.
The search for first positions opens each segment once, and not once for each writer. The next write to place is found with one look for each writer.

| build | entries in the laptop's log | all custodied after |
| --- | --- | --- |
| `c3f2551` | 146,068 when the run was stopped | not within 320 s |
| with the fixes to decoding and walking | 176,116 | 145 s |
| with pacing and kept positions too | 37,950 | 156 s |

Each row is one run on 32 cores with a load of 60 to 160, so the times say little. The last two are development builds.

**Limits.** A write with no body is still placed again. [A later design](../camps-under-a-backlog.md) deals with the rest of a backlog.

**Tests.** `late_news_that_frees_thousands_of_writes_costs_no_member_its_link` and `a_write_that_the_hub_holds_whole_keeps_its_position_when_it_is_handed_in_again`.

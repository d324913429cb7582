# Checking the first fixes after release 0.3.0

These runs used a development build of `50c71a5b`, which is optimised and has its assertions on, on a busy machine of 32 cores. So they show what holds, and say nothing of speed. Each ran once.

| run | result |
| --- | --- |
| `creek --faults`, on 35 real processes | `check` passes. All 241 finds were made, at 1.000 times the limit at p95 |
| `fork`, simulated, seed 1 | `check` passes. All 9,642 finds were made, at 1.015 times the limit and 4.9 hours late at p95, as in release 0.3.0 |
| 113 outside cases for the bugs that independent testers had found in 0.3.0, about destroyed data, wrong answers and leaks | All hold |

Six further testers, all models, each had a part of the system for under an hour. Three tried release 0.3.0, and found 19 bugs. Three tried the fixes, and found 19 more. Each has a file in [bugs/](bugs/README.md), or a paragraph in the file of the fix that it broke.

## What the second three taught

Several of their finds were regressions, and three of those lost or destroyed data. Each came from a fix that acted for good on what one device knew:

- A stand-in was withdrawn by making it expire, which hid what other desks had added to it.
- A search was deleted on the proof of one final erasure, while another of its matches was only hidden.
- Two shelters' copies of a guest were paired by a key that real files do not give in the order that the unit test assumed.

The first two now work out the state on reading, and delete only with a proof that covers everything. [The third](bugs/namesakes-are-paired-crosswise.md) is partly fixed.

## What was not measured

Release builds of 0.3.0 and of these fixes have not been timed against each other. The bugs' files give what was seen on development builds: imports of guests with long notes, imports of deaths, and PFIF exports all cost more.

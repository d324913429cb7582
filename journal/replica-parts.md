# Moving the replica's methods onto its parts

## The problem

After the replica's files had been sorted into folders, `Replica` still had 543 methods in 77 files. Any of them could touch any of about 70 fields, so a reader could not tell from a signature what a call might change.

We followed each method's calls, and counted the fields that it could reach. About 320 methods reached nine or fewer. About 120 reached over 60, because they can end a link, evict something or append to the log.

## What we did

| step | methods | files |
| --- | --- | --- |
| Before | 543 | 77 |
| Read-only questions moved to five views, such as `LocalView`, each of which borrows five or six parts | 494 | 76 |
| Methods that change one part moved onto that part, with what they read as arguments | 391 | 57 |
| In 17 files, the logic moved onto its part, and the step that stores or evicts moved to the file that coordinates that work | 381 | 40 |

Where a method ended by calling something with a long reach, it now returns what happened, and its caller reacts. For example, `Links::review_hub_silence` returns the hub to leave.

A build from just before the last corrections gave the same digests as its parent in 150 hostile worlds. The comparison of the stories was stopped before it finished, so those and the corrections rest on the tests.

## What went wrong

- Turning a field into an argument let a local variable named `role` hide the device's own role. The compiler's warning about an unused argument caught it.
- A `Budget` is a snapshot. Passing one to a function that stores several rows would have let it overfill the disk, so that loop stayed with its caller.
- Five functions would have needed eight arguments or more. They were split, or given a computed value in place of two parts.

## The last 17 files

Each had one to four methods that store something, and so may evict. We split most of them in two: the part decides or computes, and returns a value, and a short method stores it. `LateMarker` and `BodyStore::take_remains` are examples.
About a dozen methods were nearly all coordination, and moved almost unchanged, so `sync/handover.rs` and `bodies/gaps.rs` now cover more than they did. That is why the files fell by 17 and the methods by only 10.
The digests of 80 hostile worlds were the same before and after.

## The desk

Every part of the desk took the whole `Desk`, which holds every part, so nearly all its modules formed one cycle. Each part is now handed only its own state. What remains is mostly between a folder's root and its own files. The largest such group is the importer's, of about ten.

## Why there is no `config.rs`

The plan was to gather every duration and bound in one file. We counted 288, and nearly all are private to the one file that uses them. One file of about 900 lines would make them all public to the crate, and part each from the code that gives it meaning.
So each stays a named constant that is defined once, at the top of its part, and we wrote the reason for 37 that had none. `git grep -B1 'const .*: Millis' crates/replica` lists the durations with their reasons.

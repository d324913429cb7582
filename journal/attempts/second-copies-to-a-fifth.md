# Second copies until a fifth of the disk is free

[The patch](second-copies-to-a-fifth.patch) lets second copies leave 18% of a quiet phone's disk, where they leave 22%. With their margin, [a full camp](../bugs/full-camp-makes-too-few-copies.md) would then make them until a fifth of its disks was free.

It was withdrawn because the story `full-keeper-lacks-one-slice` then breaks `OwnRoom`, and `wiped-laptops-writes-stay-saved` fails too. The room that it takes is what the promise of a sixteenth for own writes needs.

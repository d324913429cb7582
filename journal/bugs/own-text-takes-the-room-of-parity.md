# A full phone stopped again and again after a repair

Status: fixed

**How it showed.** Hostile world 120002119, with `--tiny-disks`, broke `Running`. A lone phone that is full of its own writes is repaired, and then stops with "the disk is full" after every start.

**Cause.** A device's own writes may use the room that parity takes, since parity can be given up. Only a new write then gave it up. Taking back one of its own texts counted on the same room, and left the parity in place.

**Fix.** `has_room` gives up the parity itself, whenever it grants that room.

**Test.** The story `own-text-takes-the-room-of-parity` in `crates/lab/tests/stories/mended`, which fails at `98ac347`.

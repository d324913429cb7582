# Flash wear

## The problem

A phone in a camp wrote 54 KB and synced three times for one sighting of 376 bytes. One commit saves the write, and
two more follow as the hub answers with its position and with the keepers' receipts. `strace` showed about 17 KB of pages in
all. The rest was the fixed cost of a commit, about 12 KB: the log's parity takes two blocks, and the log's last block is
written again. So the limit with this store is one commit, of about 30 KB.

## Syncing only before output

Only the first commit has anybody waiting on it. The device already syncs before anything leaves it, and that is all
that durability needs. A change that nobody has been shown, and that a power cut takes back, cannot be told from a
message that never arrived. This is the *output commit* rule of rollback recovery.

So a turn with no answer, message or subscriber puts its commit off (`node/src/group_commit.rs`). The changes wait at
most 2 seconds, and only while they are under 16 KB and the store has met no error.

These figures are for a phone that is no keeper, in a camp of a laptop and four phones, from `/proc/PID/io`.

| for each sighting | before | after |
| --- | --- | --- |
| Two a second | 54.9 KB, 3.0 syncs | 30.5 KB, 1.0 syncs |
| One every 2.5 seconds | 53.9 KB, 3.0 syncs | 40.3 KB, 2.0 syncs |

The aim was half the bytes, and that is missed. A client that follows each write's stage still causes a sync for each stage
that it is told of. The hub (35 KB) and the keepers (21 KB) already had one commit each.

## What was not built

- **Waiting for minutes** would give a lone sighting one sync too. But a phone that was killed would then more often
  forget a position, and hand the write in again.
- **A parity slot of one block.** A slot is 28 bytes over a block, so this would save 4 KB a commit. That would just meet the aim at two writes a second,
  but not for a lone write. It changes the format of the log that holds the only copy of the newest commits, and we judged the risk too high.
- **Deciding this in the replica**, so that the simulator plays it too. As it is, only devices with real sockets put commits off.

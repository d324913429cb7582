# A write that is on one disk only

## The problem

Each write must follow its device's previous one. So when damage took the only copy of one, the intact writes after it were
never shown anywhere. [The second checker](promises-again.md) overwrote 30 bytes of one write, three times, and stranded 152 of 597.
A write has one copy until a hub places it: for 15 seconds on a handheld that has just lost its hub, and for days on one that is alone and full.

## The options

| option | why not |
| --- | --- |
| Skip the lost write, or fill its id with an empty update | The device cannot know that it is not on some carrier. If it turned up, replicas would differ for good |
| Write the later ones again, unasked | If it turned up, their amounts would count twice. And the ids that clients were given would name nothing |
| Keep a second copy of each summary | A hub places only whole writes, so every part of the protocol would have to learn of updates that have no body |
| Keep a second copy of each write | A full handheld, which needs it most, would take half as many writes |
| **Parity** | Chosen. The write is not lost, so nothing has to be decided about it |

Unplaced writes are dealt in turn into stripes, one for each megabyte of the disk, and each stripe keeps the XOR of its writes
(`member/parity.rs`). That is in the write's own commit. While there are fewer writes than stripes it is simply a second copy, and after that it hardly grows.
A write leaves its stripe when it is placed. On a hub that is within the same commit, so a shelter writes nothing more.

The store puts long values in the order in which they come, which would have put a write and its parity in one page. So parity has a tree of its own.

Our first try charged parity to the room for own writes, and a handheld with 1.2 MB then refused a write too early. Now a write is admitted as if there were no
parity, which lives in the 3% that own writes leave, and gives way only where that is not enough. On 64 MB, that takes writes of over 20 KB in most stripes.

## What it survives

With 80 unplaced writes, we overwrote each of the store's 151 pages in turn. All 80 came back whole for 149 of them (the test is in `node/src/recovery.rs`).
The other two are the roots of SQLite's trees: one lost every write, and the other 48.

A real disk loses 4 KB at a time, and a handheld's pages are 1 KB. The second checker overwrote whole blocks, and 52 of 73 lost writes: a write and its parity are in different trees, but in neighbouring pages.
So the store now [puts a lost block back](mending-in-place.md) before any row is looked at. This parity is for what that cannot do: heavier damage, and large stores.

After such damage, two lost writes in one stripe, or a write along with its parity, can still strand later ones. `floodline stranded` remains for that, and needs a person,
since only a person can judge that the lost write will not turn up.

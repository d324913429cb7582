# A keeper's core is counted as one of a write's three copies

Status: fixed

**How it showed.** Once hubs [stopped placing a moved phone's writes again](../one-position-for-a-write.md), hostile district world 730069 broke `ThreeDisks`. A phone wrote an amount and moved to another district's camp, and after 2 minutes only two disks had the write whole.

**Cause.** A write with no long text is whole in its segment, so the hub counted each keeper whose vector had the position. A vector also counts cores, which lack the writer's signature.

**Fix.** In a divided fleet a keeper's vector counts only for the hub's own stream and for loose entries. Any other holder needs a receipt, or is sent the write.

**Cost.** A few more writes cross the camp's radio whole.

**Test.** World 730069, in `crates/lab/tests/lab/exports.rs`.

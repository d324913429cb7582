# A new map strands the texts of the camp that it moves

Status: open

**How it showed.** In an independent test of districts, a map moved a camp whose texts were not yet lasting. After five daily calls by both districts' trucks,
one laptop alone had them.

**Cause.** From reading the code: a device exports what it held before it changed district, going by `moved_at`. `start_from_map` in
`crates/replica/src/districts/mod.rs` clears that time when it should set it.

**Fix.** None has been tried.

**Test.** The repository has no test for this. An attempt on the `Testbed`, with a lone laptop as the writer in place of phones, did not show the bug.

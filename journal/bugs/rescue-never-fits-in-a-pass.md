# A phone's rescue had to cross in one piece, at the end of a pass

Status: fixed

**How it showed.** An independent tester, a model, ran a province of full phones with no faults. Phones asked vehicles for a refresh 739 times, vehicles sent 341, and 27 were taken. Those phones showed stale records for good, and called the records that they had edited unavailable.

**Cause.** A phone that has fallen below its handheld hub's floor can be refreshed only by a vehicle. That refresh was one message, which began again from its first byte at each pass. It replayed every edit, even 8,000 amounts to one count. A vehicle that was still busy with the camp's hub ignored the request, and the phone did not repeat it.

**Fix.** A long refresh crosses in [chunks that are named by their content](../resuming-a-rescue.md), so passes add up, whichever vehicle makes them. A record's copy goes in place of its edits where those are longer, and over 4 KB. A request that comes early waits at the vehicle. A phone whose cache changed while the refresh was on its way asks again, and needs only the chunks that differ.

**Cost.** Three kinds of message, from wire version 19, and one more round trip. The list of chunks is about 1% of the refresh at each pass. A phone keeps up to 8 MB of chunks in memory, and loses them if it restarts.

**Test.** The stories `crowd-rescue-never-fits-in-a-pass` and `rescue-is-resumed-by-another-truck`, and the tests in `crates/replica/src/member/rescue/chunks.rs`.

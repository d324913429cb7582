# Repeaters

A camp's devices do not all hear each other, and a vehicle may hear only a few phones at its edge. Everything in a camp rests
on a link to its hub, so at first such a camp fell into parts that never met.

## The choice

One way was to make every device a store-and-forward relay, with rules of its own for writes, slices, receipts and queries. The
other was to leave all those alone, and forward the bytes of a link. The second needs no new argument about custody or order,
and a repeater cannot read or alter what it forwards, so that is what was built.

- A **repeater** is a member that sends its hub's beacon, with a count of hops (`repeater.rs`).
- Whoever dials it is put through to the hub, in messages on the repeater's own link (`link/tunnel.rs`). That link may itself go
  through a repeater, up to 16 deep. No route can loop, since a member repeats only after a handshake with the hub itself.
- The two ends keep at most 128 KB of bulk unacknowledged, so a slow hop does not fill the repeater's memory.

## When a member repeats

Each beacon of a hub or a vehicle lists the hubs that it is linked to, or is dialling. A member that hears one without its own
hub in the list waits about a second, and then repeats. The list changes as soon as any repeater is dialled, which stops the
others. Where everyone hears the hub, no member repeats for a pass.

Two members of different hubs would never hear each other, so each member also repeats for 3 seconds soon after it joins, and
then at growing intervals, up to about 2 hours under a handheld and a day under a laptop. It also does so when it hears another hub's [membership](bugs/groups-that-touch-at-two-phones-meet-late.md). If one hears the other, the member
of the lesser hub moves, and its old hub follows through it. If neither hub can join the other, one member dials the other and
the two hubs get a link through both.

## What was measured

In `gorge --sprawl`, seed 1, a camp is a chain of up to three clumps, and a vehicle passes only one. In the simulator, all 1,850
finds and 300 opens happened, and the time to find was 1.000 times its physical limit at the median, at p95 and at worst.
`valley-1000 --sprawl`, which was 2.3 times its limit and broke two clauses before repeaters, has not been played to its end since.

## What it does not do

A repeater forwards only while it has a hub. A device with no hub, or with one that is not answering, deals with a vehicle
itself.

# A phone that could not hear the hub gave its writes to nobody

Status: fixed

**How it showed.** An independent test with partial radio range, on real processes, found it. A phone heard three phones
and not the laptop, or heard a laptop that could not hear it. Its report was lost with it, 130 seconds after it was
written.

**Cause.** Only a hub took writes, and members sent no beacon. The phone became a hub of its own, which nobody dialled.

**Fix.** A member that hears a hub or a vehicle with no link to its own hub acts as a repeater: it sends its hub's
beacon, and puts whoever dials it through to the hub. The link is encrypted from end to end, so everything that rests on
a link to the hub works unchanged. [Repeaters](../repeaters.md) has the design.

**Cost.** Each hop takes the radio once more. See [the costs](../costs-of-the-first-fixes.md).

**Test.** `phone-out-of-the-laptops-range.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.

# A burst of text that does not compress is late to three disks on a slow radio

Status: open

**How it showed.** An audit on real processes lost 8 of 54 saved writes with their writer and its hub, more than 2 minutes after they were made.

**Cause.** Three disks take two crossings of the radio. That burst [needed nearly all that the radio carries in 2 minutes](../three-disks-in-two-minutes.md).

**Fix.** None is possible beyond that rate, short of refusing the writes. In the simulator, at 31 KB a second, 59 writes of 30 KB are in time, which is 95% of the radio. Of 75 writes, 12 are late. We have not repeated the audit on real processes.

**Test.** The story `burst-of-noise-nearly-fills-a-slow-radio` passes, and `burst-of-noise-outruns-a-slow-radio` is expected to fail.

# A stream of editions can be used again after two lost disks

Status: fixed

**How it showed.** It is a stated limit. If a publisher and its witness both lose their disks, and publish before either has caught up, each of their earlier streams has one chance in 131,072 of being used again. A device that has the old edition then never asks for the new one.

**Cause.** A stream's name has 51 bits to give. The publisher's alias takes 19 and the witness's tag 15, which leaves 17 random ones.

**An attempt that failed.** A stream was named after its witness's alias, with 32 random bits. Foreign news then lost its source, and 7 of 53 nearby tests broke.

**Fix.** [Cores](../cores.md) have replaced editions. A core keeps its segment's positions, so no stream is named for it.

**Test.** `a_hub_and_a_carrier_that_have_lost_their_disks_hide_no_news` in `crates/replica/src/districts/core_tests/theft.rs`.

# A very slow link was reset while a phone's writes were still arriving

Status: fixed

**How it showed.** In an independent check of the promises, a phone at 9,600 bit/s had delivered only 8 of 20 reports after 4 minutes. Other runs of the
same case, on this and earlier commits, finished in time. The phone kept its writes.

**Cause.** The phone's acknowledgement of a few bytes waited 25 seconds behind its own upload, and the laptop gave up on unacknowledged bytes after 10.
It reset the link, and the phone started again.

**Fix.** That limit is lifted while new bytes arrive, and comes back after half of it has passed in silence (`field/patience.rs`). New bytes keep coming only while our own
acknowledgements get through, so they show that the link works in both directions. In four runs of the case, the phone's link was never reset, and the phone delivered everything in about a minute.

**Cost.** On a link so slow that TCP has already backed off, a death can be noticed up to one retransmission later.

**Test.** `a_link_with_unacknowledged_bytes_is_kept_for_as_long_as_bytes_arrive_on_it`, in `crates/node/src/field/link.rs`, plays it on real sockets, and fails without the fix. It also checks that the link ends once it is silent.
It replaces a test that only compared two constants.

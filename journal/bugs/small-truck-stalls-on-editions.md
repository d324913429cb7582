# A small truck that is switched off at each stop never brings the rest of the editions

Status: fixed

**How it showed.** In an independent test on real processes, a replacement laptop had three of 14 editions after 16 rounds.

**Cause.** Delivered editions still filled the truck's share of its disk, so the next ones went to memory, and each restart lost them.

**Fix.** A spare segment always goes to the disk, as in a fleet of one district. `trim` then keeps there those that are needed soonest.

**Cost.** None is known.

**Test.** `a_segment_that_is_needed_takes_the_disk_from_delivered_ones_and_outlasts_a_restart`.

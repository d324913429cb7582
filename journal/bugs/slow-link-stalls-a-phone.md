# A slow link to a fixed peer was dropped again and again

Status: fixed

**How it showed.** At 9,600 bit/s a phone never delivered its reports to its laptop. It was found by an independent test of the
network.

**Cause.** Beacons queued behind data for longer than the 4 seconds after which a device is taken to be out of range.

**Fix.** A fixed peer is given 90 seconds. A new name at its address shows at once that it has restarted.

**Cost.** An idle link to a fixed peer that has lost its power is noticed by its probes, within 51 seconds and not 4.

**Test.** `a_fixed_peer_is_kept_while_its_beacon_is_late` in `crates/cli/tests/cli/running.rs`.

# One stuck interface stopped the beacons on all of them

Status: fixed

**How it showed.** A laptop whose second interface had stopped sending lost touch with its camp. It was found by an independent
test of the network.

**Cause.** Datagrams that wait at an interface count against their socket, and one socket sent on all interfaces.

**Fix.** When that socket is full, the datagram goes through a fresh socket with the same address.

**Test.** `an_interface_that_has_stopped_sending_does_not_silence_the_others` in `crates/cli/tests/cli/running.rs`.

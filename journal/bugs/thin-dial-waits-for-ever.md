# A thin link whose dial was accepted and not answered was never dialled again

Status: fixed

**How it showed.** An independent test of the operator's tools put a relay on the link that held its first connection silent. Nothing had crossed 48 hours later.

**Cause.** The dialler read the peer's name with no timeout, before the replica's timer for the greeting began. The relay answered the keepalives. The exchange of names had been added to keep beacons off the link's radio.

**Fix.** The read is given 40 seconds, plus the time that 8 KiB take at the link's rate.

**Cost and limits.** None is known.

**Test.** `a_dial_that_is_accepted_and_never_answered_is_given_up` in `crates/node/src/field/thin/tcp.rs`.

# A volunteer's phone did not say that it had been cut off

Status: fixed

**How it showed.** After its shelter was revoked, the phone went on saving writes that no other device would take until it was
readmitted. It was found by an independent test of the operator's tools.

**Cause.** A device hung up on a revoked peer without telling it anything, and a vehicle never dialled one.

**Fix.** After the handshake, a device sends a revoked peer one message, `TurnedAway`, and ignores all that the peer sends. A vehicle's beacon names a revoked hub in range, which then dials it to be told. The phone says so in `status` and on the desk until it is readmitted. It is not given the ruling itself, since it would then refuse the other volunteers, who still keep copies of its writes.

**Cost.** A new link message. A refused link may stay open for 2 seconds. A stolen device can put a false notice in another's status, which names it and changes nothing else.

**Test.** `a_volunteer_is_told_of_being_cut_off` in `crates/cli/tests/cli/rulings.rs`, and `a_revoked_phone_is_told_by_a_passing_truck_that_would_never_dial_it` in `crates/replica/src/link/refusal.rs`.

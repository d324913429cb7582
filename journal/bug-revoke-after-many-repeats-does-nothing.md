# After 32 repeats, a revocation makes no new ruling

Status: open, not tried

**How it showed.** A shelter revoked a phone 40 times, another reinstated it out of range, and the first revoked it again. Once
they had met, the phone was not revoked. It was found by an independent test of the last fixes.

**Cause.** Repeats stop drawing new forms of the ruling, so that they cannot use them all up.

**Fix.** None yet. The command could say that it has made no new ruling.

**Test.** None.

# A write could travel without its writer's certificate

Status: fixed

**How it showed.** An independent test of replication, on real processes, found it. A newly enrolled phone lost its
first link among its writes. The laptop kept the writes, and every peer then dropped the laptop, for good. In another
test, a phone could not rejoin a laptop that held a newcomer's waiting write.

**Cause.** A member handed in its writes before the two ends had compared their membership notices, and a hub sent
waiting writes before that too. A signature by an unknown device ended the link, so the same item ended every later
link.

**Fix.** A joining member sends its own certificate ahead of its writes. Nothing that others have signed is sent on a
link until the peer has been sent the certificates that it lacks. An item whose signer is unknown, or a slice that skips
an update, is now skipped and the link goes on. The device asks for the log again when a certificate arrives.

**Cost.** A device that was enrolled late sends one more notice when it joins a hub whose membership differs from its
own.

**Test.** `newcomer-cut-off-in-its-first-link.story` and `newcomers-waiting-write-goes-after-its-certificate.story`, in
`crates/lab/tests/stories/mended`. Each fails without the fix.

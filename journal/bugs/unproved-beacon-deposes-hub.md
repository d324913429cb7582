# A replayed beacon took a camp's hub away

Status: fixed

**How it showed.** An independent security review found it. A stranger replayed a destroyed laptop's beacon and answered
nothing. The phones' hub stepped down, and a sighting did not reach the next phone in 50 seconds.

**Cause.** A hub stepped down on hearing a better beacon, and the role in a beacon was never compared with the
certificate.

**Fix.** A device keeps the hub that it has, or is, until the better one has answered a handshake. A link is dropped if
the certificate at its other end differs from the beacon in device, role or camp.

**Cost.** A hub steps down one round trip later.

**Test.** `unanswering-beacon-deposes-nobody.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.

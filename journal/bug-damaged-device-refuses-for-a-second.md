# A device that finds damage just after it starts refuses requests for a second

Status: open, not tried

**How it showed.** With 48 KB of its store zeroed, a device under load answered "the data folder is damaged" for about 0.7 s, and
then repaired itself. Nothing was lost. It was found by an independent check of the promises.

**Cause.** `Device::run` opens a failed disk at most once a second, even the first time, and refuses requests while it waits.

**Fix.** None yet. The first repair could start at once, with requests left waiting.

**Test.** None.

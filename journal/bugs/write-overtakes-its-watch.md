# A phone lost its copy of its own text when the write reached the hub by a vehicle

Status: fixed

**How it showed.** A patchy hostile world showed it, once members had begun to hand writes to a vehicle while their hub
was silent. A phone showed a text that it had written as pending.

**Cause.** The write reached the hub ahead of the phone's request to watch its record. A refresh then counted the write
without bringing it, and the phone let go of the body as one that its record did not need.

**Fix.** A member does not take such a refresh. It subscribes again, naming the record.

**Test.** `write-overtakes-its-watch.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.

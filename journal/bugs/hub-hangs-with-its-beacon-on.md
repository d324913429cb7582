# Phones stayed with a hub that had hung

Status: fixed

**How it showed.** An independent test of replication, on real processes, found it. The laptop's disk stopped answering,
and its beacon went on. A write stayed on its phone for 130 seconds, among three other phones, and was lost with it.

**Cause.** A member left its hub only when the beacon stopped or the link closed. No wait for an answer had a deadline.

**Fix.** A member pings its hub when a write or a question goes unanswered, or when it hears a hub or a vehicle that its
own has not linked to. It leaves a hub that sends nothing for 20 seconds after a ping, and does not wait for that beacon
again until it has answered a handshake. A hub that is receiving says so every 5 seconds, so a slow link is not mistaken
for a hang.

**Cost.** A hub that stalls for more than 20 seconds costs its camp an election.

**Test.** `hub-hangs-with-its-beacon-on.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.

# Suspended phones stalled a camp

Status: fixed

**How it showed.** An independent test of replication, on real processes, found it. With 14 of 17 phones suspended and
their links open, a write was on two disks after 130 seconds, and the running phones could not read the laptop's news.

**Cause.** The hub found out that a member was not running only by making it a keeper and waiting up to 30 seconds, two
members at a time.

**Fix.** When a keeper or a stand-in stalls, the hub pings all its other members. Those that have not answered in 5
seconds are its last choice until they speak again.

**Cost.** One ping and one answer for each member, at most every 30 seconds, and only while something has stalled.

**Test.** `most-phones-hang.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.

# News of a few seconds ago was called three days old

Status: fixed

**How it showed.** Independent tests of districts and of the core found three cases, all with right clocks: an edition that ended with a camp which had long been cut off, a phone that came back with an old write, and a segment with one old write and one new.

**Cause.** A stream's date was the median time of its last item's last five updates. But a log's order is not that of its writes' times.

**An attempt that failed.** The first fix took the latest date of any write. An independent test of it had one phone that was 48 hours fast make two-day-old news look 10 seconds old, and a hub whose clock was put right kept its false date.

**Fix.** A write of the hub's own sets its stream's date, and another device's can only advance it. An edition has the latest date of its camps.

**Cost.** The median ignored one fast clock among five. Now, until its hub next writes, a phone that is fast by less than its news took to travel makes that news look fresher by its error, as it does its own records. A reader cannot tell that from a phone which did write later.

**Test.** `old_writes_do_not_make_fresh_news_old` and `the_hubs_own_write_corrects_a_date_that_is_too_late`, in `crates/replica/src/log/dates.rs`.

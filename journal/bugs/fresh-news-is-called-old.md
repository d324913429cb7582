# News of a few seconds ago was called three days old

Status: fixed

**How it showed.** Independent tests of districts and of the core found three cases, all with right clocks: an edition that ended with a camp which had long been cut off, a phone that came back with an old write, and a segment with one old write and one new.

**Cause.** A stream's date was the median time of its last item's last five updates. But a log's order is not that of its writes' times.

**Fix.** A stream's date is that of its latest write, and never goes back. No write of an item counts if its writer has one there that is dated in the future.

**Cost.** The median ignored one fast clock among five. Now a clock that is fast by less than its news took to travel makes that news look fresher by its error, as it does its own records.

**Test.** `old_writes_do_not_make_fresh_news_old` in `crates/replica/src/log/dates.rs`.

# Sorting a list as a whole

**Problem.** The desk read a page of records in the order of their ids, and then sorted that page. With 620 reports the alphabet
started again on every page, and a place's table of supplies looked complete with half of its rows.

**Options.** Only the last was built, so only it was measured.

| option | why not, or what it cost |
| --- | --- |
| The desk reads every summary and sorts them | A phone would fetch all 100,000 reports over the radio for each page |
| The desk keeps a sorted copy | It is a second copy that can be stale, and a phone hears nothing of records that it has not shown |
| A stored index on the folded name | It adds a row to every write and needs a migration. A filter on any part of a name or a place would still read every record |
| Each reply has only the first rows of its part of the table | Chosen. Nothing is stored, so nothing can be stale |

**How it works.** `Window` in `api/src/lists.rs` has the filter and the order, and both the hub and the desk use it. The hub reads at most 4,096 records
for one request, and sends the first of those that are in the window. The desk keeps the first of all the replies, and narrows the window's end as it goes, so
later replies are nearly empty.

**Measured.** One laptop with 100,000 reports, in the dev profile, on a 32-core machine whose load average was 47. Each figure is one request, timed by `curl`.

| page | seconds |
| --- | --- |
| `/missing` | 0.78 |
| `/missing?q=bada` | 0.91 |
| `/missing/print` | 0.63 |

The time grows with the number of records, since every page reads them all. At millions of reports, a stored index on the name would be the next step.

**A page's position** is a sort key, which holds a name. So the address carries a token for it, as it does for a search. A token that a restart has
forgotten leads to the first page, where no row can be skipped.

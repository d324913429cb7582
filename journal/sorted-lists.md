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

## Millions of records

At the 8 microseconds a record measured above, a page of 2.5 million reports would take 20 s. The next step was not a stored index after all.

| option | why not, or why |
| --- | --- |
| A stored index on the name | Not built. Each new person would dirty a random page, and a filter would still read everything |
| Only a Bloom filter for each record | Not built. By estimate, 1% of false positives would be 25,000 reads a page |
| **A catalogue in memory, with each record's folded name** | Chosen. A scan of about 80 MB finds a page's records. Nothing is stored, so no format changes, and simulated devices never build one |

Rows are only added, and each candidate is checked against its record. With a million reports, a filter that fits nothing took 11.6 ms of CPU, and 3.2 ms once all its words were tested against one signature.
The catalogue takes about 65 bytes a record. Its cost is that it is built again after each start, and a list that is asked for meanwhile waits. It has [since been stored](what-a-start-rebuilds.md).

**Totals** need the desk's rules for links, so they are kept there, and follow the feed of changes. Counting a million reports once took 44 s of CPU, and each later visit 10 ms.
The count starts only at the first visit, since most shelters never open that page.

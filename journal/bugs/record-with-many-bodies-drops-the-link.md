# Reading a record with over 8 MB of bodies dropped a phone's link

Status: fixed

**How it showed.** Seen once, in an independent test. Once long answers went in parts, a story showed that such a read still never finished, and that the phone's searches went unanswered behind it.

**Cause.** A hub sent every body of the record, however long that took, though the phone waits only 3 seconds for an answer.

**Fix.** A member declines the rest of an answer that has taken longer than that. An answer has at most 4 MB of bodies, and 256 KB once the member has declined one. The latest go first, and the rest read as pending.

**Cost.** The first read of such a record can still say "unavailable here". [Further reads bring the rest](long-record-is-never-whole-on-a-phone.md).

**Test.** `record-with-more-bodies-than-a-link-can-bring.story`.

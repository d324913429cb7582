# A shelter dropped accepted fetches in silence

Status: fixed

**How it showed.** In an independent test of the core, a shelter fetched 1,200 records while its link was down, and 176 never came. A fetch that was made on day 0 and again on day 13.5 had lapsed when the link returned on day 14.5. Nothing reported either.

**Cause.** The bound on one notice of asks was also the bound on what a device remembered. A fetch lapsed 14 days after it was first made, whether or not it had been repeated, or had ever left the camp.

**Fix.** `FetchLedger` queues the fetches that do not fit, and times each fetch and inquiry by a clock that stops after a day without contact. A repeat starts the time again.
Status lists the fetches that are given up as `unanswered_fetches`. Only the hub lists them, and the desk does not show the list. It lists the names of sent-out searches that no shelter has answered as `unanswered_searches`.

**Cost.** One more row, of about 20 bytes for each request that is out. Speed was not measured.

**Test.** The four tests in `crates/replica/src/bodies/fetch_ending_tests.rs`.

# A backlog of texts spent a metered link's whole budget

Status: fixed

**How it showed.** A laptop with a budget of 1 MB came online, took 875 KB of texts that nobody had asked for, and hung up for a day. It was found by an independent tester, a model.

**Cause.** One offer agreed on 2 to 16 MB, and the half-way mark affected only later offers. Pushed texts, and bundles that a fast link sends without an offer, ignored the mark altogether.

**Fix.** `sync/allowance.rs` charges each such load to the first half of the budget when it is offered or wanted, in both directions. What did not fit is offered again once it would. No bundle crosses a link to a headquarters without an offer.

**Cost.** On a fast link to a headquarters, bundles wait until the summaries have been verified. A bundle that is larger than half of the budget never crosses that link.

**Test.** `a_backlog_of_texts_takes_only_the_first_half_of_each_days_budget_in_either_direction`.

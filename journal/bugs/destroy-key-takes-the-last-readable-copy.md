# `destroy-key` destroyed the last readable copy of a report

Status: fixed

**How it showed.** A laptop and its keepers drowned. The one phone that still read a custodied report destroyed its key, with no ruling and with an empty archive. It was found by an independent tester, a model.

**Cause.** The check walked only the inventory of signed copies. It left out the cache, the index, the texts in remains and addenda, and the texts that listed stranded writes lack.

**Fix.** `Leaving::permit` compares all of those, and names what it objects to. It alone makes the `Dispensable` that destroying a key takes. [The design](../leaving-with-proof.md) has the rule for a cache when there is no archive.

**What it cost.** A phone with cached records writes one small row each time that it joins a hub.

**Test.** `a_phone_that_may_be_the_last_to_show_a_record_stays`, `a_phone_that_is_ahead_of_its_hub_stays_though_nobody_has_been_declared_lost` and `a_text_that_is_only_in_remains_counts` in `crates/replica/src/leaving/tests.rs`.

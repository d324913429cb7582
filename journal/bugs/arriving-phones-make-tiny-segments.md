# Each phone that arrives in a camp has its hub seal several times

Status: fixed

**How it showed.** An independent tester, a model, counted 813 segments of ten updates or fewer in `fork --migrate`. They took 8% of the starved passes for 0.7% of the updates.

**Cause.** A phone is its own hub on the road, and joins another camp's hub only after 45 seconds. Until then the two link as equals, and a hub sealed every 12 seconds for such a link, and 3 seconds after each batch of writes that the phone handed over.
A hub also placed waiting writes while summaries were still arriving, and each arriving segment cut the next one short.

**Fix.** In a divided fleet, a hub with two keepers seals for another camp's phone when the link opens, and then once a minute. It places waiting writes only once a pass's summaries are through.

**Cost.** A phone that passes for under a minute does not take what the camp writes meanwhile, unless that is a "do not disclose" mark.

**Test.** `crates/lab/tests/stories/editions/arriving-phones-make-no-tiny-segments.story`.

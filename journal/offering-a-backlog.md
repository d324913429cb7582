# Offering a backlog

## The problem

Earlier profiles of overloaded valleys had `offers_for` at up to 54% of the time, and `round_up` at 80%. Offers go out 256 at a time, and each batch weighed every
parcel in the hold, so one offer of a whole backlog took quadratic time. `round_up` asked every device's receipts about every run of awaited places.

## The rule

Each link has a queue of offers. The hold lists the parcels that have come, gone or been handed on, and those about which some receipt has changed. Only those are weighed again.
A lasting link still weighs everything once each half hour, which is how a parcel becomes due by age. `round_up` passes over each range that the camp holds in one step.

We considered spacing the full scans by their cost. That is less code, but it delays a new parcel's offer as the backlog grows.

## What we guessed wrongly

We thought that these two functions were why `valley-100 --faults` and `valley-1000 --sprawl` took so long. They were not. Samples of 5 to 15 seconds, on a busy machine, showed this before the change:

| phase | where the time went |
| --- | --- |
| While people write, which is most of the run | Phones' searches of their caches 10 to 29%, decoding records 15 to 28%, and signatures up to 23% |
| The quiet days, in valleys with a fifth or a tenth of the load | Tidying 25 to 32%, and `offers_for` 10 to 14% |
| After the last hour | The lab's closing searches, up to 87% |

So the queue removes a quadratic cost, but can gain these scenarios little. We have not timed it alone, or run the overloaded valleys again.
A phone's search also decoded the record of every match twice, and now decodes only those that reach the page.

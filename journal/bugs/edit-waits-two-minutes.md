# A phone waits two minutes to read what it has edited

Status: fixed

**How it showed.** An independent test of order on real processes edited a record with no copy, and came to a shelter that had it. The read took just over the promised 120 seconds.

**Cause.** The cache had news that the shelter lacked. Though the phone had shown none of it, the shelter first waited two minutes for keepers to bring it.

**Fix.** A shelter that has a phone's past serves it at once if it needs a copy. That alone did not do, since the past includes the edit: a hub now looks again when it places a waiting phone's write.

**Cost.** Such a phone is sent copies of its records, where a little later updates might have done. The bytes were not measured.

**Test.** The story `unshown-news-does-not-delay-a-copy` in `crates/lab/tests/stories/mended`.

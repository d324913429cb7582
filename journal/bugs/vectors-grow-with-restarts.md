# Vectors grow with every restart of a hub

Status: open, tried

**How it showed.** Two laptops restarted 40 times in each of eight months. The bookkeeping of one contact grew from 706 to 4,344
bytes, in a straight line, and a keeper's from 4 KB to 36 KB. It was found by an independent check of the promises.

**Cause.** Each start of a hub is a new stream, so that a disk which has been put back can never reuse a place. No stream is ever
retired.

**Fix.** A contact [no longer pays for ended streams](../ended-streams.md). The rows on disk still grow. We tried having a hub save the head of its stream with each entry, and go on from there after a restart. That failed in two ways:

- It lost data. A laptop that was put back by an hour, with nobody in range, gave a new sighting a place that it had used before. It took the old receipts for that place as the sighting's, and called it lasting.
  No other shelter ever got it. A disk cannot tell by itself that it has been put back, so a hub could go on only after hearing from every device that may have its stream.
- The rows still grew: to 1,770, 3,453 and 5,123 bytes after each hundred minutes of restarts, against 1,742, 3,425 and 5,070 without the change. Each start is also a new writer, for the same reason.

Retiring a stream or a writer safely needs every device to agree that it has ended, and [changes every comparison of vectors](../forgetting.md#what-still-grows). No data or answer is at risk at this rate.

**Test.** `known_bug_a_shelters_bookkeeping_does_not_grow_with_its_restarts` in `crates/lab/tests/lab/requests.rs`.

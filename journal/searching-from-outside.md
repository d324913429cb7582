# Searching from outside

Relatives outside need the kiosk's answers, from a process that faces the internet and must not slow the sync.

| option | why not, or why |
| --- | --- |
| Open the store read-only | The store is encrypted, so the exposed process would hold the device's key, with which it could sign as a shelter |
| Follow the feed into an index of its own | It would hold every record unscreened, marked people included. The screen also reads the tray, held-back marks and the device's doubts, which are in no feed, so there would be two screens, and the second would lag |
| Ask the shelter, with a token that gets only the kiosk's answers | Chosen. Whoever takes over the process can only search without a ration. There is one screen, and a mark holds at once |

The price is that searches use the shelter's time. The shelter bounds that itself, so that no setting of the site can lift the bound: it runs a wave of up to 16, and then rests as long as the wave took.
That is a share of the time, and not a priority: a search that has reached the replica's thread is not interrupted. Answers are not cached, since a cache would show a person after their mark.

## A first trial

A shelter had 20,000 sightings, whose names were made of 16 syllables, so that each has many near misses. A load generator kept 64 searches open at the site, and made one write at a time at the shelter. Each run took 8 s, in the `dev` profile, with the store in memory, on 32 cores with a load average of about 80.

| run | searches answered a second | refused a second | a write's p50 and p95, ms |
| --- | --- | --- | --- |
| No searches | | | 2.0, 7.9 |
| Flood | 16 | 12 | 1.9, 64.5 |
| No searches | | | 2.1, 8.8 |
| Flood | 14 | 10 | 3.8, 48.1 |

So the bound holds the median, but a write that arrives during a wave waits behind it. The rate is far from the goal of 1,000 a second over 5 million records, which would need a wave to take 8 ms. That size has not been tried.
The next steps are to take the searches off the replica's thread, and to keep the kiosk's `Screen` between searches, since each builds its own from all the marks.

## A priority in place of the share

The later rule began a search only while the replica's thread had lately been idle for half of the time, or else twice a second. But a search that had begun stood in the same queue as staff's, and ahead of the links.

Its requests now wait in a queue of their own (`crates/node/src/background.rs`). The thread takes one when it would otherwise sleep, and gives them a twentieth of its time while it is busy. Lowering the priority of the ranking threads was rejected, since they hold a lock for which the replica can wait.

Four clients read pages of 250 records as fast as they could, which kept the thread busy, and 16 more searched. These are three alternating runs of 10 s, of development builds at 2 million records, with four times as many runnable threads as cores. The rates are therefore noisy. The new build also has [the quicker search for namesakes](searching-for-all-that-agree.md#comparing-before-scoring). The effect on a sync itself was not timed.

| a second | old | new |
| --- | --- | --- |
| Pages, alone | 76, 51, 63 | 36, 41, 71 |
| Pages, beside the flood | 74, 27, 48 | 34, 35, 69 |
| Searches, beside the pages | 2.5, 2.6, 2.6 | 0.8, 0.8, 1.5 |
| Searches, alone | 8.1, 5.3, 6.4 | 8.5, 11.0, 7.9 |

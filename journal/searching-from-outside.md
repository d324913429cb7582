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

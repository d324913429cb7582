# Searching from outside

Relatives outside need the kiosk's answers, from a process that faces the internet and must not slow the sync.

| option | why not, or why |
| --- | --- |
| Open the store read-only | The store is encrypted, so the exposed process would hold the device's key, with which it could sign as a shelter |
| Follow the feed into an index of its own | It would hold every record unscreened, marked people included. The screen also reads the tray, held-back marks and the device's doubts, which are in no feed, so there would be two screens, and the second would lag |
| Ask the shelter, with a token that gets only the kiosk's answers | Chosen. Whoever takes over the process can only search without a ration. There is one screen, and a mark holds at once |

The price is that searches use the shelter's time. The shelter bounds that itself, so that no setting of the site can lift the bound: it runs a wave of up to 16, and then rests as long as the wave took.
That is a share of the time, and not a priority: a search that has reached the replica's thread is not interrupted. Answers are not cached, since a cache would show a person after their mark.

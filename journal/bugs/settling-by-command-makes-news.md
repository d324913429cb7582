# Settling a dispute at the command line made old news the latest

Status: fixed

**How it showed.** `floodline edit` kept one of an old sighting's two statuses, and the kiosk gave that sighting's place as of just now. It was found by an independent test of the clients.

**Cause.** Only the desk wrote [`kept/status` and `kept/place`](settling-makes-old-news-the-latest.md).

**Fix.** The command writes them too, unless it also gives a new status or place.

**Cost.** With `--key`, setting a settled status or place to the same value again is taken for a retry, and is not news.

**Test.** `settling_an_old_dispute_by_command_does_not_make_it_news_unless_it_gives_a_new_place` in `crates/lab/tests/desk/telling.rs`.

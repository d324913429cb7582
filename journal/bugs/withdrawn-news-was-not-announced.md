# A family's camp was not told that news had been withdrawn

Status: fixed

**How it showed.** In a browser, on real processes: a link that was made and undone while two camps were apart left only the message "he has died". An alert vanished when another camp ruled its entry out. Nothing was announced after a reunion or *Stop looking*. A card said "Confirmed, Alive" beside a death that was linked to that sighting.

**Cause.** The search announced only certain transitions of a match, and only while it was open. The notices left every verdict on a report to the card, which did not have entries that it had never offered.

**Options.** Letting the notices announce undone links on reports would have been a smaller change. It was rejected unbuilt: it announces a confirmed match twice, and covers neither a link between two sightings nor a changed status after the search has ended.

**Fix.** Each run gathers a `Known` for every entry of the case, including those whose links were undone, and `Match::learn` compares it with the row. A search that has ended still follows its links.

**Cost and limits.** A reunited report costs one walk of its links at each start. A link that was undone before the upgrade, on an entry that the card never had, is announced once. Camps that have only a sighting of the person are [told by notices](camp-with-only-a-sighting-is-not-told.md).

**Test.** `crates/lab/tests/desk/withdrawn_news.rs`, and the table of changes in `crates/desk/src/watches/known.rs`.

# A note that came again with later news stayed behind an older sighting

Status: fixed

**How it showed.** In an independent test of imports, staff logged a sighting of an imported person. A month later the source's note came again as a death, and her headline stayed Alive.

**Cause.** Every version of a note had the same label, so whatever had answered the first answered them all.

**Fix.** A version that changes a note's status, or in another system's file the place where somebody was seen, gets a label of its own, from `pfif/news`. A correction to anything else keeps the label.

**Test.** `a_notes_later_news_is_not_answered_by_what_answered_its_first_version` in `crates/lab/tests/desk/pfif.rs`.

# Erasing somebody lifted their mark, or changed what was said of other people

Status: fixed

**How it showed.** Three independent testers, all models, found it in five forms. Erasing a protected guest put her unlinked sighting on the kiosk. An alias that was linked to an erased woman became public. A lifted mark came back. A stranger whom staff had ruled out lost his place on the kiosk. Erasing one of two men who had been confirmed for a report made the other, who was dead, the family's.

**Cause.** The desk read records after the erasure screen, which removed the person's marks and every link to them. An erased record then looked like one that had not arrived, and an erased guest like an unmarked one. A final erasure also removed the marks and verdicts from the index.

**Fix.** The desk's graph reads through `Request::Unscreened`, sorts people with the erased entries among them, and gives those entries to no page. The screen leaves other people's links alone. A final erasure spares an entry's links, verdicts, import key and mark, and a record's age and sex. [The decision](../one-rule-for-people.md) has the options.

**Cost and limits.** Those short values stay in indexes, as they always stayed in the signed log. A guest's age is destroyed with their name, so a finally erased guest's mark covers namesakes of any age. Release 0.3.0 spared nothing, so a person whom it destroyed counts as marked if they were ever listed with a mark.

**Test.** `a_guests_mark_outlasts_their_erasure` and the three tests after it in `crates/lab/tests/desk/erasing_one.rs`, and the seeded `crates/lab/tests/desk/random_erasures.rs`.

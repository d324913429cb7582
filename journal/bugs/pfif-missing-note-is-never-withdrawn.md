# After an undo, a partner's desk listed a found person as missing

Status: fixed

**How it showed.** An independent tester, a model, erased an imported note that said "alive", and undid that. The shelter showed the person alive, and the desk that followed it listed them as missing. *Not them* and then *Same* did the same.

**Cause.** An imported person has no status of their own. While their news was away, the export gave them a note that said "missing", dated after that news. Once the news was back, the export left that note out, and a follower never drops a note that it is not told to.

**Fix.** Such a note is issued as withdrawn whenever it is not the latest news, if the person has had a verdict, an erasure or a revised note.

**Cost.** Those people have one more withdrawn note, even if the first was never exported.

**Test.** `the_note_that_an_imported_person_is_missing_is_withdrawn_when_their_news_comes_back` in `crates/lab/tests/desk/pfif_feed.rs`.

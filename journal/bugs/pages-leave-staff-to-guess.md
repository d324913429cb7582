# Pages left staff and relatives to guess

Status: fixed

**How it showed.** An independent tester, a model, listed these in a browser. A form that was sent to a locked laptop showed the locked page's text, with its code. A second click on *Unlock* found no page. A public tablet stayed on the locked page. An open *Supplies* page got no new rows or disputes, a supply's camp could not be corrected, and handing out 0 said "Received 0". Caseworkers were offered a form for positions that refused them. Changes to accounts were not confirmed, and refusals of long text gave the wrong reason or no limit. Two imports of one report were announced as two. On the web, a change of language dropped the search, a first name alone got "No news here yet", and the Spanish label asked for the visitor's own name.

**Cause.** Each was an omission of its own page.

**Fix.** Each page now says or does the expected thing. The list of supplies is replaced when its rows change, unless an amount is being typed in it. The web's language buttons send the search again, since a name is never put in an address. The new wording in Spanish, French and Arabic is model-made.

**Cost.** None.

**Test.** `crates/lab/tests/desk/open_pages.rs` and `recounts.rs`, and the tests in `crates/desk/src/pages/outside/page.rs`.

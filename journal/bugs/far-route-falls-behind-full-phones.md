# A route that falls behind a camp of full phones gets no more news through it

Status: open, tried

**How it showed.** An independent test of [the fix for far routes](far-route-falls-behind-a-camp-of-phones.md). Two trucks share only a camp of three phones of 1 MB, which fill with their own long text while one truck is away.
That truck's shelter then got no more news in 40 tours. Nothing is lost, and the camp itself gets the news.

**Cause.** The truck lacks summaries that the phones have let go of. A full phone fetches none again, and it stays full until its user releases some of its records.

**What was tried.** We let a full phone fetch within the 4% of its disk that is kept for summaries, which changed nothing. We then also kept those slices from being let go. Of three stories that had failed in this way, one passed and two did not.
That room is also all that the phone has for its own camp's news, so we kept neither change.

**Test.** `crates/lab/tests/stories/open/far-route-falls-behind-full-phones.story` is expected to fail.

# A route that falls behind a camp of full phones gets no more news through it

Status: fixed

**How it showed.** An independent test of [the fix for far routes](far-route-falls-behind-a-camp-of-phones.md). Two trucks share only a camp of three phones of 1 MB, which fill with their own long text while one truck is away.
That truck's shelter then got no more news in 40 tours. Nothing is lost, and the camp itself gets the news.

**Cause.** The truck lacks summaries that the phones have let go of. A full phone fetches none again, and it stays full until its user releases some of its records.

**Fix.** Old slices are carried [in transit](../transit.md), and a phone's own writes leave 3% of its disk for that. Fetching them within the 4% that is kept for summaries had been tried, and mended one story of three.

**Test.** `crates/lab/tests/stories/mended/far-route-falls-behind-full-phones.story` fails without the fix.

# A stray phone made a silent camp's news look fresh

Status: fixed

**How it showed.** A phone wrote on the road and walked into another camp, which then said that its news from the phone's camp was
seconds old. It was found by an independent test of the API and the command line.

**Cause.** A stream was credited to the camp where its hub was enrolled, and a phone that is alone is its own hub.

**Fix.** Where a camp has a shelter, only its shelters' streams date its news. Where it has none, a stream is dated only by writes
that its hub took from other devices of that camp (`Roll::dates_news`).

**Cost.** A camp's news looks older than it is while its laptop is off and not declared lost, or, in a camp with no laptop, while
only the hub writes.

**Test.** `a_stray_phone_brings_no_news_from_a_camp_with_a_shelter`, `a_stray_phone_brings_no_news_from_a_camp_with_no_shelter`
and `a_camp_with_no_shelter_has_news` in `crates/lab/tests/lab/requests.rs`.

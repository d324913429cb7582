# A stray phone made a silent camp's news look fresh

Status: open, tried

**How it showed.** A phone wrote on the road and walked into another camp, which then said that its news from the phone's camp was
seconds old. It was found by an independent test of the API and the command line.

**Cause.** A stream was credited to the camp where its hub was enrolled, and a phone that is alone is its own hub.

**Fix.** Where a camp has a shelter, only its shelters' streams date its news. Where it has none, the bug remains: nothing in a
stream says whether its hub was in the camp or on the road. Counting only others' writes would leave a camp with one active phone
silent for ever, so that was not done.

**Cost.** While a camp's laptop is off and not declared lost, its news looks older than it is.

**Test.** `a_stray_phone_brings_no_news_from_a_camp_with_a_shelter` and
`known_bug_a_stray_phone_brings_no_news_from_a_camp_with_no_shelter` in `crates/lab/tests/requests.rs`.

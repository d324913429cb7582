# A laptop that is away from its camp makes that camp's news look fresh

Status: open, not tried

**How it showed.** A camp's second laptop went to another camp and wrote there. That camp then said that its news from the first
was seconds old. It was found by an independent check of the promises under load.

**Cause.** A shelter's stream is credited to the camp where it was enrolled, wherever it writes.

**Fix.** None yet. As with [a stray phone](bug-stray-phone-freshens-a-silent-camp.md), nothing in a stream says where its hub was.

**Test.** `known_bug_a_laptop_that_has_left_its_camp_brings_no_news_from_it` in `crates/lab/tests/requests.rs`.

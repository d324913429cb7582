# A second laptop that is away from its camp made that camp's news look fresh

Status: fixed

**How it showed.** A camp's second laptop went to another camp and wrote there. That camp then said that its news from the first
was seconds old. It was found by an independent check of the promises under load.

**Cause.** A shelter's stream was credited to the camp where it was enrolled, wherever it wrote.

**Fix.** A camp is taken to be where its lowest-numbered laptop is. Any other laptop's stream is dated only by writes that it took
from other devices of its camp. [That laptop itself can still mislead](camp-is-taken-to-be-with-its-first-laptop.md).

**Cost.** While the second laptop is the hub and nobody else writes, its camp's news looks older than it is.

**Test.** `a_second_laptop_that_has_left_its_camp_brings_no_news_from_it` in `crates/lab/tests/lab/requests.rs`.

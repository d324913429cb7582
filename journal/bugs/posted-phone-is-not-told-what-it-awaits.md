# A posted phone's status did not name the news that it waited for

Status: fixed

**How it showed.** Hostile worlds 13112, 5000040, 5000548 and 8810150, with districts, broke `Coverage`.

**Cause.** A notice left out any missing update that was itself held back at the hub, so a write that waited only behind another device's named nobody. And the hub sent a notice only when a phone handed a write in or an edition came, while the phone dropped it once the write had a position anywhere. In the last world the phone was still its own hub, beside another camp's shelter.

**Fix.** A notice follows held-back writes to what they wait for. The hub sends each member its notice whenever that changes or ends, and only the hub ends it. A phone that is its own hub works the notice out from what the shelter beside it lacks.

**Cost.** The message `HeldBack` has changed. A hub with waiting writes works its notices out at most five times a second, which was not measured.

**Test.** `a_posted_phones_status_always_names_the_news_that_it_waits_for`, in `crates/lab/tests/lab/province.rs`.

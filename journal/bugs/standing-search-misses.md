# A waiting family was never alerted

Status: fixed

**How it showed.** A boy was missed behind 500 adult namesakes, and a man of 58 was not matched with a sighting aged
"40-60". It was found by an independent test of the desk.

**Cause.** Hits were cut before they were filtered by age, and a range kept only its lowest age.

**Fix.** Searches can be paged, and `Device::search_all` reads every page before anything is filtered. `Age` keeps the
whole range.

**Cost.** A standing search for a common name takes longer. It stops at 16 pages, which is about 30,000 namesakes.

**Test.** `one_person_is_found_behind_more_namesakes_than_a_search_can_return` in `crates/lab/tests/desk/telling.rs`;
`a_standing_search_takes_all_of_a_range_of_ages` in `crates/lab/tests/desk/telling.rs`.

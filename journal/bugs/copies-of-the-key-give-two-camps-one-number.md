# Two copies of the fleet's key gave two camps one number

Status: fixed

**How it showed.** Each of two copies of `fleet.key` added a camp, and both camps got the same number, even after `fleet catch-up`. An independent test of the operator's commands found it.
Devices know a camp by its number, so two such camps share a name and an age of news, and count as one towards *lasting*.

**Cause.** A camp's number was its position in the list that the copy had.

**Fix.** A camp that is added after the first enrolment gets a number that is drawn from its name (`later_camp_number`), so all copies agree. `enrol` refuses a name that draws the number of a camp that it knows.
Two names that are added by different copies draw the same number about once in 61,000 times. Camps that already share a number go on doing so, until one's devices are enrolled again.

**Cost.** A later camp's number takes up to two more bytes. A key or a folder that has such a camp needs this release.

**Test.** `copies_of_the_key_agree_on_the_numbers_of_the_camps_that_they_add`, `a_camp_that_an_earlier_release_added_keeps_its_number` and `a_camp_whose_name_draws_anothers_number_is_refused` in `crates/cli/tests/cli/keys.rs`.

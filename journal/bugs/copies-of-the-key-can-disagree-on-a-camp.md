# Two copies of the key can still disagree on a camp's number

Status: open

**How it shows.** A review of the journal found these two remains of earlier fixes.

- [Two camps that are added by different copies](copies-of-the-key-give-two-camps-one-number.md) draw one number about once in 61,000 times. They then share a name, and count as one site.
- A camp of phones that release `0d8df1a` added is [listed twice](stale-key-gives-one-camp-two-numbers.md) if a stale key enrols another device in it.

**Cause.** A certificate has a camp's 16-bit number, and not its name. So two names can collide, and nothing proves a phone's word for a camp that was numbered by position.
The cure for the first is a new form of certificate, which has not been tried.

**Test.** `known_bug_two_copies_of_the_key_give_two_new_camps_different_numbers` and `known_bug_a_camp_of_phones_that_a_stale_key_has_numbered_again_is_listed_once` are expected to fail.

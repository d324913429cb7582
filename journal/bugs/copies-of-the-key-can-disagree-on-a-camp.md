# Two copies of the key could disagree on a camp's number

Status: fixed

**How it showed.** A review of the journal found these two remains of earlier fixes.

- [Two camps that were added by different copies](copies-of-the-key-give-two-camps-one-number.md) drew one number about once in 61,000 times. They then shared a name, and counted as one site.
- A camp of phones that release `0d8df1a` added was [listed twice](stale-key-gives-one-camp-two-numbers.md) if a stale key enrolled another device in it.

**Cause.** A certificate has a camp's number, and not its name. The number had 16 bits, and only a shelter's word was taken for the name of a camp that was numbered by position.

**Fix.** The number has 32 bits. It is stored and signed as a variable-length integer, so every earlier certificate, map and row keeps its bytes, and no new form of certificate was needed.
A camp that has a shorter number keeps it, and devices take it for one camp with the number that a stale key draws from the same name.
A phone's word for its own camp's name now counts where no shelter of that camp has spoken, until the phone is revoked.

**Cost and limits.** Two names draw one number once in four billion times. A later camp's number takes 5 bytes in place of 3, in certificates, vehicles' trails and pushed texts' labels. Updates and segments have none.
A stolen phone of a camp from `0d8df1a` that has no shelter can misname that camp until it is revoked. That can make two sites count as one, and never one as two.

**Test.** `two_copies_of_the_key_give_two_new_camps_different_numbers` in `crates/fleet/src/enrolment.rs` and `a_camp_of_phones_that_a_stale_key_has_numbered_again_is_listed_once` in `crates/replica/src/membership/camp_tests.rs`
were the expected failures. `a_camp_with_a_short_number_keeps_it_in_a_key_that_has_added_others` and `a_revoked_phones_word_joins_no_two_camps` are beside them.

# Carrying on leaves out long values of records that the phone only read

Status: fixed

**How it showed.** An independent test of the core destroyed a camp but for one phone, and told that phone to carry on. The long texts, and a guest's long name, of records that it had only read did not reach the other shelter.

**Cause.** A phone stored the bodies that it showed only for its own records. A value with no body was then left out altogether, even if its summary had a name.

**Fix.** A phone keeps the bodies that it has shown of leased records too (`member/leased_text.rs`). If it never had the body, it writes the name, age and sex from the summary. A survivor that has the whole value still writes that, and only the whole one is shown.

**Cost.** Up to a thirty-second of the disk, and a write for each new text that is read. The time was not measured. A phone with under 40% of its disk free keeps no such text. A stolen phone has more to read.

**Test.** `text_that_was_only_read_is_written_again` and `the_name_in_a_long_value_is_written_again_though_the_phone_never_had_the_rest`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`.

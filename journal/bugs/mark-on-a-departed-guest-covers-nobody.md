# A mark on a guest who had left protected nobody, and invented a sighting

Status: fixed

**How it showed.** In an independent test of the desk, staff marked a guest who had checked out. She checked in elsewhere, and the kiosk, the print and the export gave her place. Marking a guest also wrote a sighting at that roster, which became her latest news.

**Cause.** A check-out removed the guest's name, so the mark had none to cover. The sighting was a way to keep a marked guest findable, from before searches listed guests who had left.

**Fix.** A check-out at the desk first writes `of/GUEST/left-as`, with the name, age and sex, and the index of marks reads it. Where there is none, the page asks for the name. No sighting is written.

**Cost.** A check-out takes one more write. A marked guest who has no other entry is no longer in an export of people once the mark is lifted, like any other guest.

**Test.** `a_mark_covers_the_name_of_a_guest_who_had_already_left` and `a_mark_that_is_set_and_lifted_leaves_no_news` in `crates/lab/tests/desk/protecting.rs`.

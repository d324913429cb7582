# A wrong clock, or a correction, decided the latest news

Status: fixed

**How it showed.** A fast clock kept an old place on top, a slow one kept a found person missing, and correcting a
guest's age revived their old check-in. It was found by an independent test of the desk.

**Cause.** Entries were ordered by the time of their last edit alone, in several places.

**Fix.** `Person::new` decides for every page. An entry is later than what it answers or `follows`. Clocks order only
the rest, where they can be trusted, and otherwise all are shown. A guest's check-in time is kept in a field of its own.

**Cost.** The kiosk may show two places, or "Ask at the desk", when two devices wrote of one person within 14 hours and
neither saw the other.

**Test.** `an_answer_is_later_than_what_it_answers_whatever_the_clocks_say` in `crates/lab/tests/desk/telling.rs`;
`correcting_a_guest_does_not_make_their_check_in_news` in `crates/lab/tests/desk/telling.rs`.

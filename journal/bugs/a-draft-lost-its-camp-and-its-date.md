# A visitor's draft lost its camp or its date, and could be accepted twice

Status: fixed

**How it showed.** A draft that North had accepted was sent again at South, and she was listed twice, once at her North place with "(South)" after it.
A place that was changed three days later was dated three days ago. A phone whose clock had been put right dated a draft a year ago. Two tabs could each hand one draft in.

**Cause.** A draft carried only its words and how long it had waited, and only a recovered card was compared with the records.

**Fix.** A draft keeps the camp to which it was first sent, and the last time that a shelter gave its phone. A new place or status dates it afresh. Every card is compared with the records before it is accepted.
Using the shelter's time for every draft was rejected: a phone cannot tell three days in a pocket from a clock that was put on three days, so the bound is used only when the wait is over 60 days.

**Limits.** Shelters that are apart still make two records, which the kiosk shows once. They count twice in the totals until staff link them.

**Tests.** `a_draft_that_two_shelters_accept_is_listed_once_at_its_first_camp`, `a_changed_place_is_fresh_news_and_a_clock_that_is_put_right_makes_no_draft_old` and `a_draft_that_another_tab_has_just_sent_is_not_handed_in_twice`.

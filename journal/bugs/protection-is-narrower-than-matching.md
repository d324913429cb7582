# "Do not disclose" lapsed with no attacker

Status: fixed

**How it showed.** A guessed age, a shorter name, another spelling or an expired report exposed her. Exports gave an
alias that the kiosk hid. An age of "18 months" was shown as an adult's. It was found by an independent test of
security.

**Cause.** The kiosk, prints and exports each had a rule of their own, all narrower than matching, and they skipped
expired entries. An age was read as its leading digits.

**Fix.** `privacy::Screen` is the one rule. It compares each entry with the device's index of marks, more widely than
matching does. An unclear age counts as a child's.

**Cost.** More namesakes are hidden. An export compares every name with the marked ones.

**Test.** `a_mark_covers_whoever_matching_would_suggest_on_the_kiosk_on_paper_and_in_files` in
`crates/lab/tests/desk/protecting.rs`; `the_kiosk_takes_an_unclear_age_for_a_childs` in
`crates/lab/tests/desk/protecting.rs`.

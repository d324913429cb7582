# A confirmed match's new date or camp was not announced

Status: fixed

**How it showed.** A corrected date made a death the latest news, in silence. So did a move between two camps' clinics. It was found by an independent test of casework at the desk.

**Cause.** A card compared only the status and the place's name.

**Fix.** It compares every place and camp, the date and the name, and notices a withdrawal. The new fingerprint begins with the old, so stored cards raise no false alert.

**Test.** `a_confirmed_matchs_new_camp_date_or_name_is_news_and_so_is_its_rejection` in `crates/lab/tests/desk/announcing.rs`.

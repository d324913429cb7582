# A rejection was announced as "Possible match"

Status: fixed

**How it showed.** Every page said so. It was found by an independent test of casework at the desk.

**Cause.** The banner had one wording.

**Fix.** It says that only of an entry on which staff have yet to decide.

**Test.** `a_confirmed_matchs_new_camp_date_or_name_is_news_and_so_is_its_rejection` in `crates/lab/tests/desk/announcing.rs`.

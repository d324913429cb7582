# A report's new place was not announced

Status: fixed

**How it showed.** Another camp had written that she was on the ferry. It was found by an independent test of casework at the desk.

**Cause.** A report that said "missing" was never news.

**Fix.** It is news once its place or its camp has changed, unless that was typed at this desk. Our first fix lacked that exception, and announced the staff's own corrections of spelling.

**Test.** `a_new_place_on_a_report_is_news_while_it_says_missing` in `crates/lab/tests/desk/announcing.rs`.

# A family was not told of news under another of their relative's names

Status: fixed

**How it showed.** An imported person had the name that a family waited for as an alternate name, and a note that she was alive. The kiosk found her, but no alert came. It was found by an independent test of the clients.

**Cause.** The hit was a report, which is no news, and the note had only her first name.

**Fix.** A standing search follows the links of every other report that could be of its person, and offers the news that it finds there.

**Cost.** Each round asks for the links of those reports.

**Test.** `a_family_is_told_of_news_that_answers_another_report_under_another_name` in `crates/lab/tests/desk/telling.rs`.

# A waiting family was not told when its own report was set to alive

Status: fixed

**How it showed.** In an independent test of the desk, another shelter edited a report to alive. The family's card went on saying "No match here yet". A confirmed match whose status changed raised no alert either.

**Cause.** A standing search left out its own report, and remembered which entries it had offered, but not what they had said.

**Fix.** The report is offered once it has news. Each match keeps its last status and place, and a confirmed one calls for attention again when they change. A button settles only the news that its page showed.

**Test.** `a_family_is_alerted_each_time_that_its_own_report_has_other_news` and `noting_older_news_does_not_end_the_alert_for_newer` in `crates/lab/tests/desk/telling.rs`.

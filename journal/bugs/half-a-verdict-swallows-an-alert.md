# A family was not told that a confirmed match had been ruled out

Status: fixed

**How it showed.** `a_confirmed_matchs_new_camp_date_or_name_is_news_and_so_is_its_rejection` failed once in CI on a very busy computer, just after the desk got threads of its own. It passed six times alone.

**Cause.** This comes from reading the code. A verdict is written on both entries, so between the two writes they disagree. A standing search that ran then made the match an undecided one. The next run found an undecided match that staff here had ruled out, which is no news.

**Fix.** A match that leaves the case is marked as unread, even while it is undecided.

**Test.** `a_confirmed_match_that_is_ruled_out_is_announced_though_a_run_saw_half_of_the_verdict` in `crates/desk/src/watches/known.rs`.

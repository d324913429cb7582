# The list of the missing was wrong in both directions

Status: fixed

**How it showed.** A confirmed guest was missing again after checking out, and somebody who was found and then lost
again was not listed. It was found by an independent test of the desk.

**Cause.** A guest who had checked out was no entry at all, and any later news of being found took a report off the
list, whatever followed.

**Fix.** A guest who has left stays an entry, as "Checked out". The list asks `Person::is_missing`.

**Cost.** The list looks into every report, and not only those that say "missing".

**Test.** `the_list_of_the_missing_follows_the_latest_news_through_a_check_out_and_a_second_loss` in
`crates/lab/tests/desk/telling.rs`.

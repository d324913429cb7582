# A small disk refuses a retry after a few hundred keys

Status: fixed

**How it showed.** The independent check of clients' histories found it, in its scene `small`. The check was then loosened to accept any such refusal.

**Cause.** The ring of answers has a position for each 8 KB of the disk.

**Fix.** Answers that leave a short ring go into compressed pages, to make 4,096 in all. The check now counts the keys between a write and its refused retry. The check of upgrades, loosened in the same commit, again compares a search's scope on all but vehicles.

**Cost.** On a 1 MB phone that has made 6,000 keyed writes, keys take up to 140 KB in all. Under 32 MB, each keyed write also compresses a page of about 1 KB, whose time was not measured.

**Test.** `a_small_disk_gives_the_first_answer_for_four_thousand_later_keys` in `crates/replica/src/client/retries.rs`.

# A count is in dispute if only some of the amounts in a lost sum turn up

Status: fixed

**How it showed.** It is what remains of [the amount that counted twice](carry-on-counts-an-amount-twice.md), and was found in fixing that. The count shows two numbers, and neither need be right, until the rest turn up or somebody counts again.

**Cause.** The phone never knew how its sum was divided, and a record that had some of the originals before the sum came keeps only their total with other amounts. So no rule on the merged record can subtract just those.

**Fix.** A record adds up, in a note, the sum's amounts that come after the sum, and counts only the rest. For those that came before, the log reads them again and sends their total with the sum, as advice (`crates/replica/src/log/sums.rs`). A phone whose log has let them go asks for a copy.
Keeping each writer's total in every record was rejected unbuilt, since it would make every busy count larger.

**Cost.** A log that has some of a sum's edits reads those writers' segments again when the sum comes. The time was not measured. A phone whose log cannot advise [waits for a copy](one-record-that-needs-advice-holds-up-a-phone.md). A shelter whose log cannot shows both ends of the count, until somebody counts again.
If a handheld hub's log no longer has the surviving copy's new edits, the phone still cannot work out the sum, and the count is disputed.

**Test.** `a_count_is_exact_when_a_part_of_a_sum_turns_up` and `sums_stand_ins_and_originals_count_once_in_any_order`, in `crates/record/src/again/sums.rs`, and `a_count_is_exact_whether_a_part_of_a_sum_comes_before_it_or_after`.

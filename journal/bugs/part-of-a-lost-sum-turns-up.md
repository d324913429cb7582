# A count is in dispute if only some of the amounts in a lost sum turn up

Status: open, tried

**How it showed.** It is what remains of [the amount that counted twice](carry-on-counts-an-amount-twice.md), and was found in fixing that. The count shows two numbers, and neither need be right, until the rest turn up or somebody counts again.

**Cause.** The phone never knew how its sum was divided, and a record that had some of the originals before the sum came keeps only their total with other amounts. So no rule on the merged record can subtract just those.

Also, a phone cannot work out the sum if the surviving copy has other new edits and comes from a vehicle, or from a hub whose log no longer has them. It then sets its last count beside the surviving one, and amounts that turn up are taken off both.

**Fix.** Dropping the sum when the first original comes would lose the other amounts in silence, and keeping it would count some twice in silence. So both ends are shown. An exact count needs the sum of each writer's amounts in every record, which was not built.

**Test.** The expected failure `known_bug_a_count_is_exact_when_a_part_of_a_sum_turns_up`, in `crates/record/src/again/sums.rs`.

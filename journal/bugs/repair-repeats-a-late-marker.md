# A repaired phone marks its old stand-ins a second time

Status: fixed

**How it showed.** In an independent test of the upgrade, a phone marked what `0d8df1a` had written again, and was repaired before it met a hub. It marked the same writes again, and the record then said "Writers disagreed" over two equal markers. Counts and sightings stayed right.

**Cause.** `mark_old_stand_ins` relies on a note in the table of state, which damage can take.

**Fix.** A migration lists the unmarked stand-ins once, in a table that outlives a repair, and each row then records its marker (`crates/replica/src/migrations/unmarked_stand_ins.rs`). A marker is written again only if damage has taken it.

**Test.** `a_repair_does_not_repeat_a_late_marker` in `crates/replica/src/client/stranded.rs`.

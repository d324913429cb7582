# A recount has the amounts that its phone had shown taken off again

Status: fixed

**How it showed.** An independent test of counts on real processes had a phone read 70 of 100 in a supply with 31 counts, lose its copy, and count 65. The shelter showed 70 and 35.

**Cause.** The phone dropped the counts of a record that took over 512 bytes. Having forgotten them, it signed the stocktake as absorbing nothing.

**Fix.** A large row takes several positions of the ring, up to an eighth of it. A row with amounts that must still be dropped is noted in a Bloom filter, and a stocktake on that record is refused until a copy comes. A phone that is restored from a backup now refuses too, where it left a dispute with a wrong number. A wiped phone has no such note, and still leaves a dispute.

**Cost.** A thousandth of the disk for the filter. Out of range, such a phone refuses to set any whole number in that record.

**Test.** `a_stocktake_with_no_copy_replaces_one_of_many_counts` and `a_stocktake_is_refused_while_the_amounts_that_were_shown_are_forgotten` in `crates/replica/src/client/stocktake_tests.rs`.

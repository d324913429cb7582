# Carrying on dropped the last copy of an amount

Status: fixed

**How it showed.** An independent test on plain processes found that a phone with the last copy of a custodied hand-out went from 70 back to 100 when told to carry on, and said nothing. Two phones that both carried on wrote a value twice.

**Cause.** A record keeps only the sum of its amounts, so the phone could not tell which were lost, and it wrote only values again.

**Fix.** A handheld notes the last amounts in its own records one by one (`member/amounts.rs`), and writes a [stand-in](written-again-counts-twice.md) for each that is lost. Survivors that saw different amounts then agree. If it cannot tell which were lost, it sets the count that it last showed beside the surviving one, as a dispute for a person to settle. It also writes again lost stocktakes, and lost values in records that it has only read.

**Cost.** Up to about 4 KB on a handheld for each count that it has edited.

**Test.** `lost_amounts_are_written_again_and_count_once_whoever_carries_on_first` and `two_survivors_that_carry_on_at_once_show_a_value_once` in `crates/lab/tests/lab/carrying_on.rs`.

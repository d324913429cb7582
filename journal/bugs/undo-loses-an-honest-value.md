# Undoing could lose an honest value, or bring it back twice

Status: fixed

**How it showed.** An independent random test of the undo, with two stolen phones, ended with an honest value missing where both had unset it (which an attempt to break the fixes also found), and with one value twice where they had disagreed. Its author also saw, by reading, that an undo which is cut short between two disputed values loses the second.

**Cause.** The undo merged the history without the suspect updates, and patched that for each kind of earlier undo. It did not know that a value which is put back is the same value as its first writing.

**Fix.** Each field has a lineage of which value replaced which, in which a value that is put back takes its first writing's place (`crates/replica/src/undoing/lineage.rs`). What a void value replaced comes back, unless it leads to a value that is still in force. Only the last edit to a field replaces the void values.

**Test.** `an_honest_value_comes_back_once_however_two_thieves_overwrote_it` and the test after it in `crates/replica/src/undoing/mod.rs`.

# Writes that are whole on three disks stay saved

Status: open, not tried

**How it showed.** Hostile worlds 93037591, 98016734 and 97044874 broke `Running`. They pass now, but nothing was aimed at their cause, and 90078516 fails in the same way. Each has fewer than three shelters, very small phones that are full, and loses nothing.

**Cause.** A mark also promises that the write's past is on three disks. A full phone that is the third holder may lack part of that past, or a wiped laptop may have forgotten which of its earlier writes were marked ([more](bugs.md#what-is-still-so)).

**Test.** `known_bug_writes_stay_saved_among_few_shelters_and_full_phones` in `crates/lab/tests/promises.rs`.

# A relative, a verdict or a long note brought back a twin

Status: fixed

**How it showed.** An independent test of the clients imported one file at two shelters that were apart. A guest who had left was still "In a shelter" if a relative was among the hits, or if the other desk had confirmed her. A stock with a long note was listed as 90 and as 70, where it was 60.

**Cause.** Twins were judged from whatever view a page had: a hit with one guest, or a summary with no long values. A verdict counted as a correction, and an entry that was reached by a link was never compared with its twins. Blank notes, or notes whose headings were not in alphabetical order, split a stock too.

**Fix.** `Twins::around` reads whole every record that may have a twin. Only a change to a guest, their notes or their mark is a correction. `Twins::read` makes a redundant guest say what the kept one says, for links, cards and their own page.

**Cost.** Three more requests for each imported roster that a link leads to, and a read of each record that has a twin. They were not timed.

**Test.** `neither_a_relative_nor_a_verdict_keeps_a_departed_guests_twin_in_the_shelter` and `twin_stock_has_both_desks_hand_outs_whatever_its_notes` in `crates/lab/tests/desk/twins.rs`.

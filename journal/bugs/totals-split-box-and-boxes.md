# The totals split "box" and "boxes"

Status: fixed

**How it showed.** One item had two totals.
An earlier fix to the importer caused it, and an independent test of that fix found it.

**Cause.** Only a final "s" after three letters was taken off.

**Fix.** "Boxes", "kgs" and a hyphen inside a word are allowed for.

**Test.** `different_items_never_share_a_total` in `crates/desk/src/stock.rs`.

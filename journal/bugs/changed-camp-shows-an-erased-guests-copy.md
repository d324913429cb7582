# An erased guest's copy is shown again when its roster's camp changes

Status: open

**How it showed.** A guest's erasure was final, and another shelter's copy was hidden as a straggler. An independent tester, a model, set `camp` on that copy's roster through the API. Both kiosks showed the guest again, and the log no longer listed the copy. The desk's form cannot change a camp.

**Cause.** `crates/replica/src/erasure/kin.rs` makes copy keys from the roster's present camp, and the order has keys from the earlier one.

**What is left.** All of it, and no fix has been tried. The keys would have to be made from the camp that the roster was imported with too.

**Test.** There is none yet.

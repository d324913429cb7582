# A lost block was not mended after a kill tore the parity

Status: fixed

**How it showed.** `a_lost_block_is_mended_wherever_the_kills_fall` failed in about one round of 10,000.

**Cause.** The 16 KB of parity alternate between two versions, and a kill or a power cut can tear their write between two blocks. A stripe that lay across the tear matched neither version.

**Fix.** Rebuilding tries each version on each side of the tear. The stripe's fingerprint still says which page is right. The format is unchanged, so older folders gain too.

**Test.** `a_lost_page_is_rebuilt_wherever_the_write_of_the_parity_was_torn` in `crates/store/src/stripes.rs` tries every mixture of blocks. It failed before the fix.

After both fixes, two runs of `battering` with `ROUNDS=25000`, which is 100,000 lost blocks in all, mended every one on a machine whose cores were all busy.

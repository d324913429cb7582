# A cut transfer could be finished only from identical compressed bytes

Status: fixed

**How it showed.** By reading. Two carriers may have compressed one slice or parcel with different versions of zstd.

**Cause.** The joined bytes failed their checks, and the honest peer that had sent the second part was dropped as a forger.

**Fix.** A resumed load that fails is thrown away and asked for again in the same contact. A peer is blamed only for a load that came wholly from it.

**Test.** `a_load_whose_start_was_compressed_otherwise_is_sent_again_in_the_same_contact` in `crates/replica/src/exchange/pieces.rs`.

# An edit with an old version and no `seen` replaces later values

Status: fixed

**How it showed.** An independent test of counts on real processes replaced a later "reunited" with "still missing", with no dispute.

**Cause.** The version was used only together with `seen`.

**Fix.** Such an edit replaces only the values that its version is known to include. A version is a count and a sum of hashes, so the device can name its updates if it has just one, or lacks just one. Searching larger subsets was rejected, since a digest of 32 bits would then match by chance.

**Cost.** After several unrelated edits, such an edit leaves a needless dispute. Sending `seen` avoids that.

**Test.** `a_version_with_no_seen_replaces_only_what_it_includes` in `crates/replica/src/client/stocktake_tests.rs`.

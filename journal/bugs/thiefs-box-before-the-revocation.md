# A thief's box was trusted if it came before the revocation

Status: fixed

**How it showed.** A restored shelter showed a false report of a death, from a drive that also had the revocation of its writer. An independent attempt to break the new drive code found it.

**Cause.** Each box was judged by what the device knew on reaching it.

**Fix.** `take` first takes the certificates and rulings from every box, with those of accused fillers last.

**Cost.** `take` reads the drive once more.

**Test.** `a_thiefs_box_is_refused_even_if_it_comes_before_the_revocation` in `crates/cli/tests/cli/backups.rs`.

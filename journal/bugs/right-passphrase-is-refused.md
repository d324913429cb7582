# The right passphrase was refused

Status: fixed

**How it showed.** Decomposed accents did not open the fleet's key. A piped byte-order mark became part of an archive's passphrase, which could then not be typed. Both were found by an independent tester, a model.

**Cause.** Each of four places hashed the bytes as they came.

**Fix.** `vault::typed` gives one normal spelling for locking, and the spellings that an earlier release may have stored for opening.

**What it cost.** A wrong password costs two hashes, or up to five if it has accents. A thief's guesses cost what they did.

**Test.** `the_same_words_open_an_archive_a_fleet_key_and_a_folder_however_they_are_typed` in `crates/cli/tests/cli/ending.rs`. `crates/cli/tests/cli/locked_release.rs` opens what release 0.3.0 locked.

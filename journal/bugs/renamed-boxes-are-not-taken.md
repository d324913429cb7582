# `take` passed over boxes that a copy had renamed

Status: fixed

**How it showed.** In tests from outside, two drives were merged with "Keep both files", and `take` left the second's boxes and exited 0. A copy with names in capitals was called damaged.

**Cause.** A file counted only if it had exactly the name that a fill gives.

**Fix.** A file's heading says what it is, and its name gives only its order and its list (`crates/cli/src/drive/catalogue.rs`). `take` also reads folders such as `floodline-drive (2)`, beside or inside the usual one.

**Test.** `two_drives_are_taken_whole_however_a_copy_has_merged_and_renamed_them` in `crates/cli/tests/cli/drives.rs`.

# An older copy of a data folder brought back a revoked token

Status: fixed

**How it showed.** It was a documented limit, which a review by a model listed as a leak under default settings.

**Cause.** Revoking a token only deleted its file in the folder.

**Fix.** A revocation also leaves a file, named by a hash of the token's hash, in the user's state folder. A token that has such a file admits nobody.

**Cost and limits.** Each request with a scoped token looks for one more file. The command and the device must share a state folder, so the documented alias for the service now names it. [An image of the whole disk](older-disk-vouches-for-its-marks.md) takes that file back too.

**Test.** `an_older_copy_of_the_folder_does_not_bring_back_a_revoked_token` in `crates/node/src/tokens.rs`.

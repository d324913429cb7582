# `take` exited 0 and left texts on the drive

Status: fixed

**How it showed.** Independent tests of districts and of custody took drives at a shelter that knew a camp's earlier sightings only from an edition. Their texts stayed on the drive. A laptop's own backup lost lasting copies in the same way.

**Cause.** An edition lets a log admit a later segment of a stream, and the version vector then counts the earlier ones too. Drives and handovers read the vector as a list of what is held, and so skipped those segments and their bundles.

**Fix.** Both ask `Inventory::possession`, whose answer is held, left to others, or lacked. A segment that is lacked is stored even if the log has had its updates.

**Test.** `a_drive_gives_the_texts_of_segments_for_which_an_edition_stood` and `a_handover_gives_the_segments_for_which_an_edition_stood` in `crates/replica/src/inventory/tests.rs`.

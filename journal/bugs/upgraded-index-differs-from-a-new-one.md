# An upgraded shelter's index differs from a new shelter's

Status: fixed

**How it showed.** The comparison of upgraded, repaired and restored shelters found it. A shelter of format 7 gave a departed guest a probability of 0.9988, and a new shelter with the same writes gave 0.9999.

**Cause.** Each release patched the index with a migration of its own. Nothing recorded which code had made the rows, so whatever a patch missed or added twice stayed.

**Fix.** The store now has a fingerprint of what its code derives from a fixed sample (`crates/replica/src/storage/migrations/derived.rs`). If this release's differs, a shelter drops its index in bounded commits and folds its log again.
Other devices merge again the records whose updates they still have, make their postings and links again in one commit, and ask their hub for new copies. A change that the sample does not show goes unnoticed. A hash of the source would notice it, but would rebuild every index for a changed comment.

**Cost.** At its first start after such an upgrade, a shelter reads all its summaries into memory, and writes its index of names in one commit. With 300,000 sightings, its first answer came after 4.7 s, and it peaked at 319 MB. The previous release's ordinary start took 1.8 s and 117 MB. That is one run of each, in the dev profile, on a busy machine. The fingerprint takes 8 bytes.

**Test.** `crates/cli/tests/cli/same_answers.rs`, and `what_other_code_derived_is_made_again_though_the_start_is_killed_after_any_part`.

# An archive got little over 1,000 texts a round

Status: fixed

**How it showed.** A shelter lacked 2,500 texts, and said that it had sent for them. After a round whose passes all finished, 1,200 to 1,500 were missing. It was found by an independent tester, a model.

**Cause.** The command used single fetches, of which 1,024 are out at a time. They also pushed out the fetches of families.

**Fix.** The shelter keeps a list of its own for an archive, of up to 16,384 unhurried asks, or 4,096 in a divided fleet. The command says how many records that covers, and that a drive brings all the rest at once.

**What it cost.** While the list is full, the notice of asks that other devices carry is larger by about ten bytes a text.

**Test.** The tests in `crates/replica/src/bodies/bulk_fetch.rs`.

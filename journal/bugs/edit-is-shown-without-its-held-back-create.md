# A shelter shows an edit alone, while the record's create is held back for a lost update

Status: open

**How it showed.** We found it while cutting down a hostile world that broke [another clause](truncated-shelter-shows-older-than-its-past.md). It takes two losses in one camp: a shelter is destroyed, and the other is truncated just after it has shown the first one's last write.
The repaired shelter then makes a record, and a phone in another camp edits it by its id, with no copy. That camp's shelter shows a partial record with only the edit, while the repaired one shows both updates. The phone says "unavailable here", and lists its edit.
That breaks `Identical` and `OwnWrites` with 9 of the story's first 24 seeds, and with 13 on 0.3.0. Neither write is lost.

**Cause.** It was traced only through the devices' answers, with seed 1. The other camp's shelter reports one write as held back for the destroyed shelter. We take that to be the create, which [depends on what its writer had shown](write-after-a-repair-waits-for-what-is-gone.md).
The phone had never shown the create, so its edit does not wait for it. The story passes without that edit.

Holding the create back is what the promise of order requires. We did not decide whether the rest is the product's fault or the checker's, which excuses a differing copy with a stranded write only on a device that is not a shelter.

**Fix.** None was tried. After `floodline carry-on` at the repaired shelter and more passes, the story keeps every promise, and the other shelter shows both updates.

**Test.** The open story `edit-is-shown-without-its-held-back-create` is expected to fail.

# A keeper that has pledged much of its disk refuses its own writes

Status: open, tried

**How it showed.** A phone of 2 MB was made a keeper in a camp that no vehicle reached. It pledged 722 KB of others' summaries, and then refused its own writes after 694 KB. That is within the promise of a sixteenth.

**Cause.** A pledge cannot be dropped before three firmer devices hold it. The phone also kept 196 KB of its own texts a second time, as bundles.

**Tried.** A phone now compresses the texts in its outbox before it refuses a write. The story's phone then takes 30 of its 33 writes, where it took 23. It has 722 KB of pledged summaries, 657 KB in the outbox and 195 KB of bundles, and is about 60 KB short. The story's texts are random, and compress by only 27%.

Two things would make up the rest, and neither was built.

- Own texts could be kept once, and not in a bundle too. But the outbox's rows would then depend on rows that eviction, merging and damage can take, and every reader of the outbox would need the log.
- Own writes could take the 3% of the disk that they leave for copies in transit. That is also the last room in which a full phone takes notices, so it would trade three writes for a phone that hears nothing.

Choosing busy writers last as keepers cannot help this story, whose phone writes nothing until it has pledged.

**Test.** The story `keeper-has-no-room-for-its-own` is expected to fail. `roomy-phones-are-the-keepers` is its control.

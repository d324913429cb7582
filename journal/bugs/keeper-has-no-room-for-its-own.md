# A keeper that has pledged much of its disk refuses its own writes

Status: open

**How it showed.** A phone of 2 MB was made a keeper in a camp that no vehicle reached. It pledged 722 KB of others' summaries, and then refused its own writes after 694 KB. That is within the promise of a sixteenth.

**Cause.** A pledge cannot be dropped before three firmer devices hold it. The phone also kept 196 KB of its own texts a second time, as bundles.

**Options.** We worked these out from the phone's tables, and built none.

- Choosing busy writers last as keepers cannot help this story, whose phone writes nothing until it has pledged. It may help where a phone is busy from the start.
- Keeping own texts once is not enough: 722 KB and 33 writes of 30 KB are more than the 1,680 KB that the phone may use.
- Also compressing the outbox would be enough, at about 1,450 KB. That changes a stored format.

**Test.** The story `keeper-has-no-room-for-its-own` is expected to fail. `roomy-phones-are-the-keepers` is its control.

# A phone that is under half full takes no third copy

Status: open, not tried

**How it showed.** Hostile worlds 90007808, 90041759, 98014080 and 98019529 break `ThreeDisks`. Each has a phone of about 1 MB or less that writes much while its camp lacks the past of those writes.

**Cause.** The phone sets aside the room that its own writes will take in its cache, which is about as much again as they take in its outbox. Lending that room could leave them unable ever to leave the outbox.
A fix needs the cache to take those writes in a few at a time.

**Test.** `crates/lab/tests/stories/open/room-set-aside-takes-no-third-copy.story`, which is expected to fail.

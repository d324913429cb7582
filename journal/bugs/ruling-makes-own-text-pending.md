# After a shelter's ruling, a phone's own sighting turned partial on that phone

Status: fixed

**How it showed.** In an independent test of the operator's commands, a shelter wrote a phone's held-back sighting again, and the original arrived later. The phone then listed its own long text as pending, for good.

**Cause.** The stand-in has a body of its own, which nobody sends to the phone, and a read wanted the body of every twin.

**Fix.** A long value is not awaited if a twin's body is here, and each of the two is the original, or was written again by its own device or by a shelter that is not revoked.

**Test.** `a_text_is_whole_with_the_body_of_either_its_original_or_a_ruling` in `crates/replica/src/client/pending.rs`.

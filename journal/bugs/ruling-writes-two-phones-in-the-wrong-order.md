# A ruling wrote a correction before what it corrected

Status: fixed

**How it showed.** In an independent test of rulings, one phone corrected another's held-back edits. After the ruling, a status was in dispute with the one that it had replaced, and a guest who had left was back.

**Cause.** Held-back writes were listed by device number, and a write that is written again can replace only what is there.

**Fix.** Each is listed after the held-back writes that it depends on.

**Test.** `a_ruling_writes_a_correction_after_what_it_corrects` in `crates/lab/tests/lab/carrying_on.rs`.

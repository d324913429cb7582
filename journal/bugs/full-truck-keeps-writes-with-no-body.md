# A full truck finds no third holder for a write with no long text

Status: fixed

**How it showed.** In an independent test of the rule for drops, about 50 delivered writes stayed on a full truck and took all its room for writes. Later ones came eight tours late, or had not come when the test ended.

**Cause.** A carrier asks each peer which of its carried writes that peer holds. The peer looked for a body, so it never named a write that has none. The carrier never learnt that a shelter had it, and so offered it to no phone.

**Fix.** A peer also names each write with no body whose segment is on its disk.

**Cost.** The peer opens those segments. This was not measured.

**Test.** `a_write_with_no_body_goes_once_a_phone_has_become_its_third_holder`.

# A full phone beside its laptop showed an old count as whole

Status: fixed

**How it showed.** An independent test on plain processes found that a full phone showed an old count for 10 minutes after 800 hand-outs, and for good once a roster of its own had outgrown it.

**Cause.** A refresh was measured by its updates, though their result takes no more room. A phone that refused one then answered as if it had heard nothing.

**Fix.** When room is short, the phone applies the updates first and measures the results. If those do not fit either, it still keeps all that it wrote and shows nothing newer. But while that hub is in range, each record that has changed reads as partial and `outdated`, and others' changed fields are pending (`member/outdated.rs`). Releasing a record makes room.

**Test.** The stories `full-phone-follows-a-count` and `full-phone-admits-that-it-is-behind` in `crates/lab/tests/stories/mended`, which fail at `0d8df1a`.

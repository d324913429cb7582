# `lost --restore` removed news that had arrived

Status: fixed

**How it showed.** In an independent test of the operator's tools, a short pass brought a lost phone's summaries without their bodies. After the restore, a guest whose name had arrived read as checked out, and a short value was passed over for an older one.

**Cause.** An update with any missing body was left out as a whole, and a long value that had replaced nothing was unset, though its summary had a name.

**Fix.** Each value is judged by itself. A name that came without the rest of its value is written back alone.

**Test.** `restoring_keeps_the_names_and_short_values_that_came_without_their_bodies` in `crates/replica/src/client/pending.rs`.

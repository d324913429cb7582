# A sighting waited for a lost update that its phone never showed

Status: fixed

**How it showed.** An independent test on plain processes found that a sighting never left its camp after a flood, though all that its phone had shown survived.

**Cause.** A write names what it depends on by id. After showing a count with over 12 editors, or updates by over 16 writers, it fell back on everything that its hub had.

**Fix.** A record's list of editors names its amounts, and a write names up to 256 writers, and [now more](sighting-waits-after-reading-many-writers.md).

**Cost.** Up to about 2 KB more in a write that is handed to a hub after much reading, and in a session token up to 48 writers in place of 16.

**Test.** The story `crates/lab/tests/stories/mended/sighting-after-reading-a-busy-count.story`, which fails at `0d8df1a`.

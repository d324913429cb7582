# A token from nine restarts ago made a sound phone say "catching up"

Status: fixed

**How it showed.** An independent test of plain use found that one old token made a phone believe that it had lost a disk, for every client.

**Cause.** The phone remembered only its last 8 runs, and took any other for one on a lost disk.

**Fix.** It remembers 1,024 more, in a row of their own.

**Cost.** Up to about 6 KB on a device.

**Test.** `a_moment_from_many_restarts_ago_is_not_taken_for_one_of_a_lost_disk` in `crates/replica/src/client/seen.rs`.

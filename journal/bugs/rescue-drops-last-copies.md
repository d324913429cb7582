# A rescue made a phone drop the last copies of shown reports

Status: fixed

**How it showed.** An independent test of the core, on real processes, found that a phone with the last copies of 1,100 reports kept 256 of them after a truck's pass.

**Cause.** A phone ended all but 256 leases before it asked for a rescue. A hub that started a cache afresh ended all but 1,024.

**Fix.** A cache that is ahead of the vehicle keeps its leases, and a hub that has given up on its positions sends a copy for each. Those messages are longer, which was not measured. A vehicle that starts a cache afresh still sends only 512 KB of copies, and a full phone still ends leases.

**Test.** `over_a_thousand_shown_reports_are_written_again`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`.

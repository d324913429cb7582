# One start with a slow clock ended "catching up"

Status: fixed

**How it showed.** An independent test of recent fixes started a wiped phone with its clock 400 days slow, and then with the right time. It stopped answering `catching_up` at once.

**Cause.** Downtime was measured from the last saved time of day, so the correction counted as 14 days switched off. Every other long wait had the same fault.

**Fix.** The device keeps the latest reading from which its clock has gone back. A start that is nearer to that than to the last reading measures from it.

**Cost and limits.** One more row. A clock that is set too far forward still ends a wait early, and after that a slow start is not recognised.

**Test.** `putting_a_slow_clock_right_adds_no_time` in `crates/replica/src/waits/tests.rs`.

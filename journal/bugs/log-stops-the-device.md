# A log that could not be written stopped the device

Status: fixed

**How it showed.** A full drive killed the process, a paused terminal blocked it, and a closed one ended discovery while `status`
looked healthy. A stranger could also write to the log without limit. It was found by an independent test of the network.

**Cause.** Every thread wrote to standard error itself, and panicked or waited. Nothing watched the background tasks.

**Fix.** One thread writes the log from a bounded queue, and lines that do not fit are dropped. Each message is logged at most 60
times a minute. If a task that the device needs panics, the process exits with an error.

**Cost.** A kill can lose the last few lines of the log.

**Test.** `a_log_on_a_full_drive_stops_nothing` and `a_closed_log_stops_nothing` and `a_log_that_nobody_reads_stops_nothing` and
`a_stranger_cannot_fill_the_log` in `crates/cli/tests/cli/running.rs`. `the_device_stops_if_a_task_that_it_needs_panics` in
`crates/node/tests/hostile_clients.rs`.

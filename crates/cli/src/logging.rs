//! The device's log. A log that is full, closed or not being read loses lines, and never stops the device.

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use tracing::callsite::Identifier;
use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

const MAX_QUEUED_LINES: usize = 1024;
/// A stranger can cause some messages at will, so each is logged at most this often in a minute, unless debugging.
const MAX_REPEATS: u32 = 60;
const REPEAT_WINDOW: Duration = Duration::from_secs(60);
/// At a stop, the last lines are given this long to be written.
const FLUSH_WITHIN: Duration = Duration::from_secs(2);

enum Job {
    Write(Vec<u8>),
    /// Is dropped once all before it has been written.
    Flush(SyncSender<()>),
}

/// Hands lines to a thread that writes them to standard error.
pub struct Log {
    jobs: SyncSender<Job>,
    repeats: Mutex<HashMap<Identifier, (Instant, u32)>>,
}

/// Waits for the queued lines when it is dropped.
pub struct Flusher(SyncSender<Job>);

pub struct Line<'a>(Option<&'a SyncSender<Job>>);

impl Log {
    pub fn start() -> io::Result<(Self, Flusher)> {
        let (jobs, queue) = mpsc::sync_channel(MAX_QUEUED_LINES);
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for job in queue {
                match job {
                    Job::Write(line) => drop(io::stderr().write_all(&line)),
                    Job::Flush(done) => drop(done),
                }
            }
        })?;
        Ok((Self { jobs: jobs.clone(), repeats: Mutex::default() }, Flusher(jobs)))
    }

    fn admits(&self, message: &Metadata) -> bool {
        let mut repeats = self.repeats.lock().unwrap_or_else(PoisonError::into_inner);
        let (since, count) = repeats.entry(message.callsite()).or_insert((Instant::now(), 0));
        if since.elapsed() > REPEAT_WINDOW {
            (*since, *count) = (Instant::now(), 0);
        }
        *count = count.saturating_add(1);
        *count <= MAX_REPEATS || *message.level() > Level::INFO
    }
}

impl<'a> MakeWriter<'a> for Log {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        Line(Some(&self.jobs))
    }

    fn make_writer_for(&'a self, message: &Metadata) -> Line<'a> {
        Line(self.admits(message).then_some(&self.jobs))
    }
}

impl Write for Line<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if let Some(jobs) = self.0 {
            let _ = jobs.try_send(Job::Write(line.to_vec()));
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Flusher {
    fn drop(&mut self) {
        let (done, wait) = mpsc::sync_channel(0);
        if self.0.try_send(Job::Flush(done)).is_ok() {
            let _ = wait.recv_timeout(FLUSH_WITHIN);
        }
    }
}

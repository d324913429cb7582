//! Another store's process, and telling from outside when it has done all that it can.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::store::Store;

const STARTS_WITHIN: Duration = Duration::from_secs(120);

pub struct Process {
    child: Child,
    /// The kernel's `stat` file for each thread.
    threads: Vec<File>,
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

impl Process {
    pub fn start(store: &mut dyn Store, folder: &Path, feeders: &[usize]) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let log = File::create(folder.with_extension("log"))?;
        let child = store.command()?.current_dir(folder).stdin(Stdio::null()).stderr(log).spawn();
        let process = Self { child: child.context("run tools/peers/install first")?, threads: Vec::new() };
        let began = Instant::now();
        while let Err(error) = store.prepare(feeders) {
            let log = fs::read_to_string(folder.with_extension("log"))?;
            ensure!(began.elapsed() < STARTS_WITHIN, "it did not start: {error}\n{log}");
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(process)
    }

    /// Returns once every thread is asleep. Twice over, since one may wake another that has just been looked at.
    pub fn settle(&mut self) -> Result<()> {
        let mut waits = 0;
        while !(self.is_asleep()? && self.is_asleep()?) {
            waits += 1;
            if waits < 20 { std::thread::yield_now() } else { std::thread::sleep(Duration::from_micros(50)) }
        }
        Ok(())
    }

    fn is_asleep(&mut self) -> Result<bool> {
        let (mut stat, mut known) = ([0; 512], 0);
        for thread in &self.threads {
            let Ok(length) = thread.read_at(&mut stat, 0) else { break };
            let mut fields = str::from_utf8(&stat[..length])?.rsplit(") ").next().unwrap_or_default().split(' ');
            match fields.next() {
                Some("R" | "D") => return Ok(false),
                Some("Z") => ensure!(self.child.try_wait()?.is_none(), "the process has ended"),
                _ if fields.nth(16) == Some(&self.threads.len().to_string()) => known += 1,
                _ => break,
            }
        }
        if known > 0 && known == self.threads.len() {
            return Ok(true);
        }
        let threads = fs::read_dir(format!("/proc/{}/task", self.child.id()))?.flatten();
        self.threads = threads.filter_map(|thread| File::open(thread.path().join("stat")).ok()).collect();
        Ok(false)
    }
}

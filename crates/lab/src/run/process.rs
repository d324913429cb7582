//! One `floodline` process, in lockstep with the engine.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use floodline_disk::{Disk, DiskError, Table};
use floodline_node::Folder;
use floodline_node::driven::{Order, Report, Tether};
use floodline_replica::{Now, Policy, Ticket};
use floodline_store::{OpenError, Store};

use super::api::Api;
use super::{Site, files};
use crate::Time;
use crate::device::{Call, Device, DiskUse, Input, Tampering, Trouble, Turn};

/// A turn that takes longer than this, in real time, is taken to have hung.
const HUNG: Duration = Duration::from_secs(600);
const MEASURE_EVERY_STEPS: u64 = 128;

pub struct Process {
    /// First, so that it is killed before its folder can be removed.
    running: Option<Running>,
    site: Arc<Site>,
    folder: Folder,
    cap: u64,
    policy: Policy,
    /// When it is given the next release.
    upgraded: Option<Time>,
    /// Its disk has failed, and it is waiting to be told to open its store again, as it would by itself in the field.
    recovering: bool,
    steps: u64,
    peak_bytes: u64,
}

struct Running {
    child: Child,
    tether: Tether,
    api: Option<Api>,
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Process {
    pub(super) fn new(site: Arc<Site>, folder: Folder, cap: u64, policy: Policy, upgraded: Option<Time>) -> Self {
        Self { running: None, site, folder, cap, policy, upgraded, recovering: false, steps: 0, peak_bytes: 0 }
    }

    /// A file or folder of the lab's, next to the data folder.
    fn beside(&self, ending: &str) -> PathBuf {
        self.folder.path().with_extension(ending)
    }

    fn spawn(&self, at: Time) -> io::Result<Running> {
        let next = self.site.next_program.as_ref().filter(|_| self.upgraded.is_some_and(|upgraded| upgraded <= at));
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_read_timeout(Some(HUNG))?;
        let policy = serde_json::to_value(self.policy)?;
        let child = Command::new(next.unwrap_or(&self.site.program))
            .args(["serve", "--log", "warn", "--driven", policy.as_str().unwrap_or_default(), "--data"])
            .arg(self.folder.path())
            .args((!self.site.has_power_cuts).then_some("--no-power-cuts"))
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(self.beside("log"))?)
            // Out of the terminal's reach: on Ctrl-C it is the lab that ends it.
            .process_group(0)
            .spawn()?;
        Ok(Running { child, tether: Tether::new(ours), api: None })
    }

    fn open(&mut self, at: Time, now: Now) -> io::Result<Result<Turn, DiskError>> {
        if self.running.is_none() {
            self.running = Some(self.spawn(at)?);
        }
        let opened = self.turn(Order { now, ..Order::default() }, Vec::new())?;
        let address = self.folder.addresses().and_then(|addresses| addresses.api);
        let address = address.ok_or(io::Error::other("it did not say where its API is"))?;
        let api = Api::new(address, self.folder.token().map_err(io::Error::other)?);
        self.running.as_mut().expect("it was just started").api = Some(api);
        Ok(opened)
    }

    fn turn(&mut self, order: Order, calls: Vec<Call>) -> io::Result<Result<Turn, DiskError>> {
        let Running { tether, api, .. } = self.running.as_mut().expect("the engine steps only what it has started");
        if let Some(api) = api {
            calls.into_iter().try_for_each(|call| api.send(call))?;
        }
        tether.send(&order)?;
        match tether.receive()? {
            Report::Failed(failure) => {
                self.recovering = true;
                Ok(Err(failure))
            }
            Report::Turn { outputs, answered, wake } => {
                let mut responses = Vec::new();
                if let Some(api) = api {
                    for ticket in answered.into_iter().map(Ticket) {
                        responses.push((ticket, api.receive(ticket)?));
                    }
                }
                Ok(Ok(Turn { outputs, responses, wake }))
            }
        }
    }

    fn breakdown(&self, error: impl ToString) -> Trouble {
        let log = fs::read_to_string(self.beside("log")).unwrap_or_default();
        let last: Vec<&str> = log.lines().rev().take(6).collect();
        let last = last.into_iter().rev().fold(String::new(), |text, line| text + "\n  " + line);
        Trouble::Breakdown(format!("{}{last}", error.to_string()))
    }

    fn open_copy(&self, copy: &std::path::Path) -> Result<Store, Box<dyn std::error::Error>> {
        files::copy_store(self.folder.path(), copy)?;
        // The copy has twice the room, so that a repair never has to give up a row.
        let settings = super::store_settings(self.cap.saturating_mul(2), &self.folder.enrolment()?);
        match Store::open(copy, settings) {
            Err(OpenError::Disk(DiskError::Damaged(_))) => {
                floodline_store::repair(copy, settings, &Table::ALL, |_, _| {})?;
                Ok(Store::open(copy, settings)?)
            }
            opened => Ok(opened?),
        }
    }
}

impl Device for Process {
    fn start(&mut self, at: Time, now: Now, _seed: [u8; 32]) -> Result<(), Trouble> {
        self.recovering = false;
        self.open(at, now).map_err(|error| self.breakdown(error))??;
        Ok(())
    }

    fn step(&mut self, _at: Time, now: Now, inputs: Vec<Input>, calls: Vec<Call>) -> Result<Turn, Trouble> {
        let turn = self.turn(Order { now, inputs, calls: calls.len() }, calls);
        self.steps += 1;
        if self.steps.is_multiple_of(MEASURE_EVERY_STEPS) {
            self.disk_use();
        }
        Ok(turn.map_err(|error| self.breakdown(error))??)
    }

    /// A driven device keeps unsynced writes in its own memory, so any kill is as bad as a power cut.
    fn stop(&mut self) {
        if !self.recovering {
            self.running = None;
        }
    }

    fn tamper(&mut self, tampering: Tampering) -> Result<(), Trouble> {
        if !matches!(tampering, Tampering::KeepImage(_)) {
            self.running = None;
        }
        let (folder, image) = (self.folder.path(), |number| self.beside(&format!("image-{number}")));
        let done = match tampering {
            Tampering::Wipe => files::erase_store(folder),
            Tampering::KeepImage(number) => files::copy_store(folder, &image(number)),
            Tampering::RestoreImage(number) => {
                files::copy_store(&image(number), folder).and_then(|()| fs::remove_dir_all(image(number)))
            }
            Tampering::FlipBit(pick) => files::flip_bit(folder, pick),
            Tampering::Truncate(pick) => files::truncate(folder, pick),
        };
        done.map_err(|error| self.breakdown(error))
    }

    fn disk_use(&mut self) -> DiskUse {
        let bytes = files::bytes_in(self.folder.path());
        self.peak_bytes = self.peak_bytes.max(bytes);
        DiskUse { bytes, peak_bytes: self.peak_bytes }
    }

    fn peak_memory_bytes(&self) -> u64 {
        self.running.as_ref().map_or(0, |running| super::memory_bytes(&running.child, "VmHWM:"))
    }

    /// Reads a copy of the files, as they would be found after a power cut.
    fn inspect(&mut self, visit: &mut dyn FnMut(&dyn Disk)) -> Result<(), Trouble> {
        let copy = self.beside("copy");
        visit(&self.open_copy(&copy).map_err(|error| self.breakdown(error))?);
        fs::remove_dir_all(copy).map_err(|error| self.breakdown(error))
    }
}

//! Another store, as one of the lab's devices.
//!
//! It is given Floodline's arrangement, which neither store would find by itself: each camp has one hub,
//! which alone meets the vehicles. The camp's other devices feed it their writes, and ask for nothing back.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use floodline_api::{Reply, Request, Response, Stage, Status, Traffic, Written};
use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_lab::Time;
use floodline_lab::device::{Call, Device, DiskUse, Input, Output, Tampering, Trouble, Turn};
use floodline_lab::scenario::DeviceSpec;
use floodline_replica::{Millis, Now};

use crate::desk::Desk;
use crate::process::Process;
use crate::relay::Relay;
use crate::store::{Store, Update, id_of, link_port, name_of};

/// A process may have been napping when it was taken to be done, so it is soon looked at again.
const SECOND_LOOK_MS: u64 = 20;

pub struct Adapter {
    /// First, so that it is killed before anything else goes.
    process: Option<Process>,
    device: usize,
    fleet: Arc<[DeviceSpec]>,
    folder: PathBuf,
    store: Box<dyn Store>,
    relay: Relay,
    desk: Desk,
    /// The store may have gained updates that the desk has not.
    stale: bool,
    writes: u32,
    peak_bytes: u64,
}

fn breakdown(error: anyhow::Error) -> Trouble {
    Trouble::Breakdown(format!("{error:#}"))
}

/// On the disk, and not by length: sled's file is sparse.
fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| std::os::unix::fs::MetadataExt::blocks(&file) * 512),
    }
}

impl Adapter {
    pub fn new(device: usize, fleet: Arc<[DeviceSpec]>, folder: PathBuf, store: Box<dyn Store>) -> Self {
        let (process, relay, desk, stale, writes, peak_bytes) = Default::default();
        Self { process, device, fleet, folder, store, relay, desk, stale, writes, peak_bytes }
    }

    /// The camp's laptop, or else its last handheld. A device with no camp is its own.
    fn hub_of(&self, device: usize) -> usize {
        let camp = &self.fleet[device].camp;
        let campers = (0..self.fleet.len()).filter(|&other| camp.is_some() && self.fleet[other].camp == *camp);
        campers.max_by_key(|&other| self.fleet[other].role == Role::Shelter).unwrap_or(device)
    }

    fn hear(&mut self, in_range: impl Iterator<Item = usize>) -> Result<()> {
        let hub = self.hub_of(self.device);
        let peers: BTreeSet<usize> = in_range.filter(|&peer| hub == self.device || hub == peer).collect();
        let known: BTreeSet<usize> = self.relay.doors.keys().copied().collect();
        for &peer in known.difference(&peers) {
            self.store.part(peer)?;
            self.relay.doors.remove(&peer);
        }
        for &peer in peers.difference(&known) {
            self.store.meet(peer, self.relay.open_door(peer)?, peer == hub)?;
        }
        Ok(())
    }

    fn write(&mut self, update: Update, record: Option<floodline_api::RecordId>) -> Result<Reply> {
        self.writes += 1;
        let id = id_of(self.device, self.writes);
        self.store.write(&Update { name: name_of(id), ..update })?;
        self.stale = true;
        Ok(Reply::Written(Written {
            record: record.unwrap_or(id),
            update: id,
            replaced: Vec::new(),
            spared: Default::default(),
            retried: false,
        }))
    }

    fn desk(&mut self) -> Result<&Desk> {
        if std::mem::take(&mut self.stale) {
            self.store.gained()?.into_iter().for_each(|update| self.desk.add(update));
        }
        Ok(&self.desk)
    }

    fn answer(&mut self, request: Request) -> Result<Reply> {
        Ok(match request {
            Request::Create(it) => {
                let (kind, record) = (Some(it.kind), it.about.map(name_of));
                self.write(Update { kind, record, set: it.fields, ..Update::default() }, None)?
            }
            Request::Edit(id, it) => {
                let (record, set, unset, add) = (Some(name_of(id)), it.set, it.unset, it.add);
                self.write(Update { record, set, unset, add, ..Update::default() }, Some(id))?
            }
            Request::Read(id) | Request::Fetch(id) => Reply::Reading(self.desk()?.read(id)),
            Request::Search(search) => Reply::Found(self.desk()?.search(&search)),
            Request::Stage(_) => Reply::Stage(Stage::Saved),
            Request::Status => {
                let (fleet, device) = (self.fleet.clone(), self.device);
                let from_afar = |(writer, _): &&(usize, u32)| fleet[*writer].camp != fleet[device].camp;
                let updates = self.desk()?.updates.iter().filter(from_afar).count() as u64;
                Reply::Status(Box::new(Status {
                    contact_traffic: Traffic { updates, ..Traffic::default() },
                    ..Status::default()
                }))
            }
            _ => Reply::Done,
        })
    }

    fn turn(&mut self, now: Now, inputs: Vec<Input>, calls: Vec<Call>) -> Result<Turn> {
        let mut turn = Turn::default();
        let mut busy =
            !inputs.is_empty() || calls.iter().any(|it| matches!(it.request, Request::Create(_) | Request::Edit(..)));
        if inputs.is_empty() && self.hub_of(self.device) == self.device {
            turn.outputs.push(Output::Beacon(Some(vec![0])));
        }
        for Call { ticket, request, .. } in calls {
            turn.responses.push((ticket, Response { session: Default::default(), result: Ok(self.answer(request)?) }));
        }
        for input in inputs {
            match input {
                Input::Hear(heard) => self.hear(heard.iter().map(|heard| heard.address.0 as usize))?,
                input => self.relay.take(input, link_port(self.device))?,
            }
        }
        let (process, said) = (self.process.as_mut().context("it is not running")?, turn.outputs.len());
        let napping = if busy || turn.responses.is_empty() { self.store.naps() } else { Default::default() };
        let mut stirred = Instant::now();
        busy |= self.relay.pump(&mut turn.outputs)?;
        loop {
            let naps_over = stirred.elapsed() >= napping;
            process.settle()?;
            if self.relay.pump(&mut turn.outputs)? {
                (busy, stirred) = (true, Instant::now());
            } else if naps_over || turn.outputs.len() > said {
                break;
            } else {
                std::thread::sleep(napping / 3);
            }
        }
        if busy {
            self.stale = true;
            turn.outputs.push(Output::News);
            turn.wake = Some(Millis(now.steady.0 + SECOND_LOOK_MS));
        }
        Ok(turn)
    }
}

impl Device for Adapter {
    fn start(&mut self, _: Time, _: Now, _: [u8; 32]) -> Result<(), Trouble> {
        let feeders: Vec<_> =
            (0..self.fleet.len()).filter(|&it| it != self.device && self.hub_of(it) == self.device).collect();
        self.process = Some(Process::start(&mut *self.store, &self.folder, &feeders).map_err(breakdown)?);
        self.store.held().map_err(breakdown)?.into_iter().for_each(|update| self.desk.add(update));
        Ok(())
    }

    fn step(&mut self, _: Time, now: Now, inputs: Vec<Input>, calls: Vec<Call>) -> Result<Turn, Trouble> {
        self.turn(now, inputs, calls).map_err(breakdown)
    }

    fn stop(&mut self) {
        (self.process, self.relay, self.desk) = Default::default();
    }

    fn tamper(&mut self, _: Tampering) -> Result<(), Trouble> {
        Err(Trouble::Breakdown("other stores' disks are not tampered with: use a scenario without such faults".into()))
    }

    fn disk_use(&mut self) -> DiskUse {
        let bytes = bytes_in(&self.folder);
        self.peak_bytes = self.peak_bytes.max(bytes);
        DiskUse { bytes, peak_bytes: self.peak_bytes }
    }

    fn inspect(&mut self, _: &mut dyn FnMut(&dyn Disk)) -> Result<(), Trouble> {
        Ok(())
    }
}

//! Devices in this process: the real replica and its real wire bytes, on a disk in memory.

mod computing;
mod digest;
mod disk;
mod key;
mod rows;
mod supply;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, OnceLock};

use floodline_api::{RecordId, Request};
use floodline_disk::Disk;
use floodline_fleet::{Enrolment, Role};
use floodline_node::driven::{SEND_BUFFER_BYTES, Switchboard};
use floodline_replica::meter::{Meter, Reading, Step};
use floodline_replica::{Action, Checks, Consignment, Mementos, Now, Options, Replica, Ticket, Wire, Workers};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::computing::Counts;
use self::digest::Digest;
pub use self::digest::DigestingSimulator;
use self::disk::{Image, SimDisk};
pub(crate) use self::supply::SuppliedSimulator;
use self::values::Values;
use crate::device::{Call, Device, DiskUse, Input, Output, Tampering, Trouble, Turn};
use crate::{Founding, Host, LabError, Settings, Time};

/// About as many small writes as a node takes in one turn.
const CALLS_A_TURN: usize = 128;

pub struct Simulator;

impl Host for Simulator {
    fn devices(&self, founding: &Founding, settings: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        devices(founding, settings, Checks::remembering(), |_, _| {})
    }

    fn reports_commits(&self) -> bool {
        true
    }
}

/// `equip` is given each device and its index, before it starts.
fn devices(
    founding: &Founding,
    settings: &Settings,
    checks: Checks,
    equip: impl Fn(usize, &mut Simulated) + Sync,
) -> Result<Vec<Box<dyn Device>>, LabError> {
    if settings.index_one_in.is_some() {
        // The pool keeps their updates in memory anyway.
        founding.staging.share_segments(&checks);
    }
    let values = Arc::new(Values::default());
    let common: BTreeMap<_, _> =
        founding.specs.iter().map(|it| ((it.role, it.capacity_bytes), OnceLock::new())).collect();
    let options = Options { policy: settings.policy, push: settings.push, checks, ..Options::default() };
    let members: Vec<_> = founding.members.iter().zip(&founding.specs).enumerate().collect();
    let devices = settings.map(&members, |&(index, (enrolment, spec))| {
        let id = enrolment.certificate.claims.device;
        let mut disk = SimDisk::new(spec.capacity_bytes, values.clone());
        if founding.staging.has_common(&enrolment.certificate.claims, &disk) {
            let image = common[&(spec.role, spec.capacity_bytes)].get_or_init(|| {
                // A shelter that is too small is reported below.
                let capacity = if spec.role == Role::Shelter { u64::MAX } else { spec.capacity_bytes };
                let mut model = SimDisk::new(capacity, values.clone());
                founding.staging.fill_common(spec.role, &mut model);
                model.into_shared_image()
            });
            disk.restore(image.clone());
        }
        founding.staging.fill(enrolment, &mut disk);
        let too_small = |_| LabError::Scenario(format!("the existing records do not fit on {:?}", spec.device));
        disk.commit().map_err(too_small)?;
        disk.count_into(&mut Counts::default());
        if let Some(observer) = settings.observer.clone().filter(|observer| observer.wants_commits()) {
            disk.report_to(observer, id);
        }
        let mut enrolment = enrolment.clone();
        options.checks.vouch_for(&mut enrolment.secret);
        let workers = if spec.role == Role::Handheld { Workers::default() } else { Workers::simulated() };
        // In a fleet that is being upgraded, the others are as old as they may be.
        let wire = if settings.upgrades.is_empty() { options.wire } else { Wire::BASE };
        // With an even seed they meet this release, and otherwise the one after it.
        let next_wire = if settings.seed.is_multiple_of(2) { Wire::default() } else { Wire::REHEARSAL };
        let mut device = Simulated {
            enrolment,
            options: Options {
                pool: founding.pooling.pool_of(id),
                meter: Meter::counting(),
                workers,
                wire,
                ..options.clone()
            },
            upgraded: settings.upgrades.get(&index).map(|&at| (at, next_wire)),
            worst_step: None,
            work: settings.charges_for_computing.then(Counts::default),
            disk,
            images: BTreeMap::new(),
            keeps_mementos: settings.keeps_mementos,
            ragged: settings.ragged.then(|| ChaCha8Rng::from_seed(settings.draw("pieces", id.0 as usize))),
            running: None,
            digest: None,
            supply: None,
        };
        equip(index, &mut device);
        Ok(Box::new(device) as Box<dyn Device>)
    });
    devices.into_iter().collect()
}

struct Simulated {
    enrolment: Enrolment,
    options: Options,
    /// When it is given the next release.
    upgraded: Option<(Time, Wire)>,
    /// Of its last step, if it is charged for computing.
    work: Option<Counts>,
    worst_step: Option<Step>,
    disk: SimDisk,
    images: BTreeMap<u32, (Image, Mementos)>,
    keeps_mementos: bool,
    ragged: Option<ChaCha8Rng>,
    running: Option<Running>,
    digest: Option<Digest>,
    supply: Option<Receiver<Consignment>>,
}

struct Running {
    replica: Replica,
    switchboard: Switchboard,
    /// The engine's ticket for each of the replica's.
    tickets: BTreeMap<Ticket, Ticket>,
    /// The keys of the copies that it had only in memory after its last step.
    in_memory: BTreeSet<Vec<u8>>,
}

impl Device for Simulated {
    fn start(&mut self, at: Time, now: Now, seed: [u8; 32]) -> Result<(), Trouble> {
        self.disk.set_time(at);
        self.disk.repair_if_found_damaged(&self.enrolment);
        if let Some((_, wire)) = self.upgraded.filter(|(upgraded, _)| *upgraded <= at) {
            self.options.wire = wire;
        }
        let disk = Box::new(self.disk.clone());
        let replica = Replica::open(self.enrolment.clone(), disk, self.options.clone(), seed, now)?;
        self.running = Some(Running {
            replica,
            switchboard: Switchboard::default(),
            tickets: BTreeMap::new(),
            in_memory: BTreeSet::new(),
        });
        Ok(())
    }

    fn step(&mut self, at: Time, now: Now, inputs: Vec<Input>, calls: Vec<Call>) -> Result<Turn, Trouble> {
        self.disk.set_time(at);
        let Running { replica, switchboard, tickets, in_memory } =
            self.running.as_mut().expect("the engine steps only what it has started");
        let mut work = Counts::default();
        for input in &inputs {
            work.bytes_received += if let Input::Receive(_, bytes) = input { bytes.len() } else { 0 };
        }
        switchboard.deliver(replica, now, inputs);
        for consignment in self.supply.iter().flat_map(Receiver::try_iter) {
            replica.unload(&consignment);
        }
        let mut actions = Vec::new();
        for (given, Call { ticket, request, session }) in calls.into_iter().enumerate() {
            if given > 0 && given % CALLS_A_TURN == 0 {
                actions.append(&mut replica.poll()?);
            }
            // A shelter places its own writes, and they are counted then.
            let is_signed_apart = self.enrolment.certificate.claims.role != Role::Shelter;
            work.writes += usize::from(is_signed_apart && matches!(request, Request::Create(_) | Request::Edit(..)));
            tickets.insert(replica.request(request, session.as_ref()), ticket);
        }
        let mut responses = Vec::new();
        actions.append(&mut replica.poll()?);
        for action in actions {
            work.news += if let Action::News(updates) = &action { updates.len() } else { 0 };
            match action {
                Action::Respond { ticket, response } => responses.extend(tickets.remove(&ticket).zip(Some(response))),
                Action::Remember(memento, bytes) => drop(self.options.mementos.insert(memento, bytes)),
                action => switchboard.act(action),
            }
        }
        self.disk.report_memory(in_memory, replica.copies_in_memory().map(|(_, key, row)| (key, row)));
        let room = self.ragged.as_mut().map_or(SEND_BUFFER_BYTES, |rng| {
            let scale = 64 << rng.gen_range(0..8);
            rng.gen_range(1..=scale)
        });
        switchboard.transmit(replica, room)?;
        let turn = Turn { outputs: switchboard.outputs(), responses, wake: replica.next_wake() };
        if let Some(digest) = &self.digest {
            digest.add_turn(at, &turn);
        }
        let Reading { all, worst } = self.options.meter.read();
        self.worst_step = Some(worst);
        if self.work.is_some() {
            work.metered = all;
            for output in &turn.outputs {
                work.bytes_sent += if let Output::Send { bytes, .. } = output { bytes.len() } else { 0 };
            }
            self.disk.count_into(&mut work);
            self.work = Some(work);
        }
        Ok(turn)
    }

    fn computing_time(&mut self) -> Time {
        let role = self.enrolment.certificate.claims.role;
        self.work.as_ref().map_or(Time::ZERO, |work| computing::time_for(role, work))
    }

    fn take_worst_step(&mut self) -> Option<Step> {
        self.worst_step.take()
    }

    fn stop(&mut self) {
        self.running = None;
        self.disk.cut_power();
    }

    fn tamper(&mut self, tampering: Tampering) -> Result<(), Trouble> {
        match tampering {
            Tampering::KeepImage(number) => {
                drop(self.images.insert(number, (self.disk.image(), self.options.mementos.clone())))
            }
            Tampering::RestoreImage(number) => {
                let (image, mementos) = self.images.remove(&number).unwrap_or_default();
                self.disk.restore(image);
                if !self.keeps_mementos {
                    self.options.mementos = mementos;
                }
            }
            Tampering::Wipe => {
                self.disk.restore(Image::default());
                self.options.mementos.clear();
            }
            Tampering::FlipBit(pick) => self.disk.damage(pick, 1),
            Tampering::Truncate(pick) => self.disk.damage(pick, usize::MAX),
        }
        Ok(())
    }

    fn may_have(&self, record: RecordId) -> bool {
        self.running.as_ref().is_some_and(|running| running.replica.log_may_have(record))
    }

    fn replica(&mut self) -> Option<&mut Replica> {
        self.running.as_mut().map(|running| &mut running.replica)
    }

    fn watching(&self) -> Option<floodline_replica::Watching<'_>> {
        self.running.as_ref().map(|running| running.replica.watching())
    }

    fn disk_use(&mut self) -> DiskUse {
        self.disk.used()
    }

    fn inspect(&mut self, visit: &mut dyn FnMut(&dyn Disk)) -> Result<(), Trouble> {
        visit(&self.disk.as_synced());
        Ok(())
    }
}

//! Devices in this process: the real replica and its real wire bytes, on a disk in memory.

mod disk;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::{Disk, DiskError};
use floodline_fleet::{Enrolment, Role};
use floodline_replica::{Action, Checks, LinkId, Now, Options, Replica, Ticket};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::disk::{Image, SimDisk};
use self::values::Values;
use crate::device::{Device, DiskUse, Input, Output, SEND_BUFFER_BYTES, Tampering, Trouble, Turn};
use crate::{Founding, Host, LabError, Settings, Time};

#[derive(Default)]
#[non_exhaustive]
pub struct Simulator;

impl Host for Simulator {
    fn devices(&self, founding: &Founding, settings: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        let values = Arc::new(Values::default());
        let mut common = SimDisk::new(u64::MAX, values.clone());
        founding.staging.fill_common_to_shelters(&mut common);
        let common = common.into_shared_image();
        let options = Options { policy: settings.policy, checks: Checks::remembering() };
        let members: Vec<_> = founding.members.iter().zip(&founding.specs).collect();
        let devices = settings.map(&members, |&(enrolment, spec)| {
            let id = enrolment.certificate.claims.device;
            let mut disk = SimDisk::new(spec.capacity_bytes, values.clone());
            if spec.role == Role::Shelter {
                disk.restore(common.clone());
            }
            founding.staging.fill(enrolment, &mut disk);
            let too_small = |_| LabError::Scenario(format!("the existing records do not fit on {:?}", spec.device));
            disk.commit().map_err(too_small)?;
            if let Some(observer) = settings.observer.clone().filter(|observer| observer.wants_commits()) {
                disk.report_to(observer, id);
            }
            Ok(Box::new(Simulated {
                enrolment: enrolment.clone(),
                options: options.clone(),
                disk,
                images: BTreeMap::new(),
                ragged: settings.ragged.then(|| ChaCha8Rng::from_seed(settings.draw("pieces", id.0 as usize))),
                running: None,
            }) as Box<dyn Device>)
        });
        devices.into_iter().collect()
    }

    fn reports_commits(&self) -> bool {
        true
    }
}

struct Simulated {
    enrolment: Enrolment,
    options: Options,
    disk: SimDisk,
    images: BTreeMap<u32, Image>,
    ragged: Option<ChaCha8Rng>,
    running: Option<Running>,
}

/// A replica, and what its numbers are called in the engine.
struct Running {
    replica: Replica,
    accepted: BTreeMap<LinkId, LinkId>,
    /// The engine's number for each of the replica's open links.
    links: BTreeMap<LinkId, LinkId>,
    /// Links whose send buffer is full.
    full: BTreeSet<LinkId>,
    tickets: BTreeMap<Ticket, Ticket>,
}

impl Device for Simulated {
    fn start(&mut self, at: Time, now: Now, seed: [u8; 32]) -> Result<(), Trouble> {
        self.disk.set_time(at);
        self.disk.repair_if_found_damaged();
        let disk = Box::new(self.disk.clone());
        let replica = Replica::open(self.enrolment.clone(), disk, self.options.clone(), seed, now)?;
        let (accepted, links, full, tickets) = Default::default();
        self.running = Some(Running { replica, accepted, links, full, tickets });
        Ok(())
    }

    fn step(&mut self, at: Time, now: Now, inputs: Vec<Input>) -> Result<Turn, Trouble> {
        self.disk.set_time(at);
        let running = self.running.as_mut().expect("the engine steps only devices that it has started");
        let room = self.ragged.as_mut().map_or(SEND_BUFFER_BYTES, |rng| {
            let scale = 64 << rng.gen_range(0..8);
            rng.gen_range(1..=scale)
        });
        Ok(running.step(now, inputs, room)?)
    }

    /// What a replica has not committed is in its own memory, so any kill is as bad as a power cut.
    fn stop(&mut self, _power: bool) {
        self.running = None;
        self.disk.cut_power();
    }

    fn tamper(&mut self, tampering: Tampering) -> Result<(), Trouble> {
        match tampering {
            Tampering::KeepImage(number) => drop(self.images.insert(number, self.disk.image())),
            Tampering::RestoreImage(number) => self.disk.restore(self.images.remove(&number).unwrap_or_default()),
            Tampering::Wipe => self.disk.restore(Image::default()),
            Tampering::FlipBit(pick) => self.disk.damage(pick, 1),
            Tampering::Truncate(pick) => self.disk.damage(pick, usize::MAX),
        }
        Ok(())
    }

    fn disk_use(&mut self) -> DiskUse {
        self.disk.used()
    }

    fn inspect(&mut self, visit: &mut dyn FnMut(&dyn Disk)) -> Result<(), Trouble> {
        visit(&self.disk.as_synced());
        Ok(())
    }
}

impl Running {
    fn step(&mut self, now: Now, inputs: Vec<Input>, room: usize) -> Result<Turn, DiskError> {
        self.replica.tick(now);
        let mut sendable = BTreeSet::new();
        for input in inputs {
            sendable.extend(self.take(input));
        }
        let mut outputs = Vec::new();
        let mut closing = Vec::new();
        for action in self.replica.poll()? {
            match action {
                Action::Beacon(beacon) => outputs.push(Output::Beacon(beacon)),
                Action::Dial { link, address } => {
                    self.links.insert(link, link);
                    outputs.push(Output::Dial { link, address });
                }
                Action::Sendable(link) => drop(sendable.insert(link)),
                Action::Close(link) => closing.extend(self.forget(link).map(Output::Close)),
                Action::Respond { ticket, response } => {
                    outputs.extend(self.tickets.remove(&ticket).map(|ticket| Output::Respond { ticket, response }));
                }
                Action::Staged { update, stage } => outputs.push(Output::Staged { update, stage }),
                Action::News => outputs.push(Output::News),
            }
        }
        for link in sendable {
            outputs.extend(self.fill(link, room)?);
        }
        outputs.append(&mut closing);
        Ok(Turn { outputs, wake: self.replica.next_wake() })
    }

    /// Returns a link that has room again.
    fn take(&mut self, input: Input) -> Option<LinkId> {
        match input {
            Input::Hear(heard) => self.replica.hear(heard),
            Input::Accept(name) => {
                let link = self.replica.accept();
                self.accepted.insert(name, link);
                self.links.insert(link, name);
            }
            Input::Receive(name, bytes) => self.replica.receive(self.link(name)?, &bytes),
            Input::Drained(name) => return self.link(name).filter(|link| self.full.remove(link)),
            Input::Closed(name) => {
                let link = self.link(name)?;
                self.forget(link);
                self.replica.closed(link);
            }
            Input::Request { ticket, request, session } => {
                self.tickets.insert(self.replica.request(request, session.as_ref()), ticket);
            }
        }
        None
    }

    fn link(&self, name: LinkId) -> Option<LinkId> {
        self.accepted.get(&name).copied().or(self.links.contains_key(&name).then_some(name))
    }

    fn forget(&mut self, link: LinkId) -> Option<LinkId> {
        self.full.remove(&link);
        let name = self.links.remove(&link)?;
        self.accepted.remove(&name);
        Some(name)
    }

    fn fill(&mut self, link: LinkId, room: usize) -> Result<Option<Output>, DiskError> {
        let Some(&name) = self.links.get(&link).filter(|_| !self.full.contains(&link)) else { return Ok(None) };
        let mut bytes = Vec::new();
        while bytes.len() < room {
            match self.replica.transmit(link, room - bytes.len())? {
                piece if piece.is_empty() => break,
                piece => bytes.extend(piece),
            }
        }
        let more = bytes.len() >= room;
        if more {
            self.full.insert(link);
        }
        Ok((!bytes.is_empty()).then_some(Output::Send { link: name, bytes, more }))
    }
}

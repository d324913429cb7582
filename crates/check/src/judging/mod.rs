//! The judge: one pass through a history, in which each event is held against the clauses that it bears on.

mod ages;
mod carried;
mod copies;
mod districts;
mod ending;
mod erasures;
mod exceptions;
mod holders;
mod ledger;
mod order;
mod past;
mod repairs;
mod sights;
mod steps;
mod stories;
mod unsampled;
mod values;
mod versions;
mod writes;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, UpdateId};
use floodline_fleet::Role;
use foldhash::{HashMap, HashSet};

pub(crate) use self::ledger::digest;
use self::ledger::{Ledger, WriteNo};
pub use self::steps::MAX_STEP;
use crate::history::{Event, Fate, History, What, index};
use crate::{Clause, Verdict};

/// The promises cover this many lost disks.
const LOSSES_COVERED: usize = 2;
/// About a screenful.
const MOST_WAITS_LISTED: usize = 20;

pub fn judge(history: &History) -> Verdict {
    let ledger = Ledger::new(history);
    let mut judge = Judge::new(history, &ledger);
    let mut verdict = Verdict::default();
    judge.check_rows(&mut verdict);
    for (number, event) in history.events.iter().enumerate() {
        judge.pass_time(event.at);
        judge.event = number;
        judge.consider(event, &mut verdict);
        judge.consider_for_erasures(event.device, &event.what, &mut verdict);
        if history.every_commit || matches!(event.what, What::Census) {
            judge.check_holders(&mut verdict);
            judge.check_carried_drops(&mut verdict);
        }
    }
    judge.check_unproven(&mut verdict);
    judge.check_ending(&mut verdict);
    judge.check_erasures_in_the_end(&mut verdict);
    judge.check_steps(&mut verdict);
    verdict.remarks = judge.remarks();
    verdict
}

struct Judge<'h> {
    history: &'h History,
    ledger: &'h Ledger<'h>,
    now: Duration,
    event: usize,
    devices: Vec<Standing<'h>>,
    shelters: Vec<DeviceId>,
    /// The devices that have ever been in each camp.
    visitors: HashMap<&'h str, BTreeSet<DeviceId>>,
    /// Disks destroyed, wiped, rolled back or damaged so far.
    losses: Vec<DeviceId>,
    /// When anything last befell any device.
    last_upset: Duration,
    rulings: Vec<Ruling>,
    pasts: past::Pasts,
    unsampled: unsampled::UnsampledPasts<'h>,
    /// Each wait for a copy that only a record outside the sample explains.
    unsampled_waits: RefCell<Vec<String>>,
    copies: copies::Copies,
    carried: carried::Carried,
    holders: holders::Holders,
    sights: sights::Sights<'h>,
    values: values::Values<'h>,
    versions: versions::Versions,
    origins: Vec<writes::Origin>,
    repairs: repairs::Repairs,
    erasures: erasures::Erasures,
    has_erasures: bool,
    closing: Option<ending::Closing<'h>>,
}

/// How things stand with one device.
#[derive(Clone, Default)]
struct Standing<'h> {
    camp: Option<&'h str>,
    down: bool,
    destroyed: bool,
    /// It has been up, and in the same place, since then.
    steady_since: Duration,
    skew: i64,
    ever_skewed: bool,
    disk_lost_at: Option<Duration>,
    /// It has lost its disk, and not yet answered a client.
    amnesiac: bool,
    /// The writes that were in its past when it lost a disk. Its token may name them.
    forgotten: Vec<WriteNo>,
    /// Those of them that it wrote itself and that no other disk had, until it next answers.
    vanished: Vec<WriteNo>,
    /// Its last loss was damage, and it started again with what was intact.
    is_salvaged: bool,
    /// A person has told it to carry on since its last loss.
    was_told_to_carry_on: bool,
    /// The vanished writes in spite of which it then answered, each with the story of that, until it shows them.
    unproven: Vec<(WriteNo, Vec<String>)>,
    disk_bytes: u64,
    bytes_written: u64,
    /// The write that each retry key was first used for.
    keys: HashMap<u64, UpdateId>,
    /// The records that it must keep readable, each with its first write since it last released them.
    keeps: HashMap<RecordId, WriteNo>,
    /// Each record that it edited with no copy that it must have had, and when, until it shows a copy from its own disk.
    uncopied: HashMap<RecordId, Duration>,
    released: HashSet<RecordId>,
    /// When it was first asked to send for each record.
    fetched: HashMap<RecordId, Duration>,
}

struct Ruling {
    at: Duration,
    by: DeviceId,
    on: DeviceId,
    revoked: bool,
}

impl<'h> Judge<'h> {
    fn new(history: &'h History, ledger: &'h Ledger<'h>) -> Self {
        let standing = |device: &'h crate::Device| Standing { camp: device.camp.as_deref(), ..Standing::default() };
        let mut visitors = HashMap::<_, BTreeSet<_>>::default();
        for (id, camp) in history.device_ids().filter_map(|id| Some((id, history.device(id).camp.as_deref()?))) {
            visitors.entry(camp).or_default().insert(id);
        }
        Self {
            visitors,
            history,
            ledger,
            now: Duration::ZERO,
            event: 0,
            devices: history.devices.iter().map(standing).collect(),
            shelters: history.device_ids().filter(|id| history.device(*id).role == Role::Shelter).collect(),
            losses: Vec::new(),
            last_upset: Duration::ZERO,
            rulings: Vec::new(),
            pasts: past::Pasts::new(ledger, history.devices.len()),
            unsampled: unsampled::UnsampledPasts::new(&history.unsampled),
            unsampled_waits: RefCell::default(),
            copies: copies::Copies::new(history, ledger),
            carried: carried::Carried::default(),
            holders: holders::Holders::new(ledger),
            sights: sights::Sights::new(history.devices.len()),
            values: values::Values::default(),
            versions: versions::Versions::default(),
            origins: vec![writes::Origin::default(); ledger.entries.len()],
            repairs: repairs::Repairs::default(),
            erasures: erasures::Erasures::default(),
            has_erasures: history.events.iter().any(|event| matches!(event.what, What::AskedToDecide(..))),
            closing: None,
        }
    }

    fn consider(&mut self, event: &'h Event, verdict: &mut Verdict) {
        let device = event.device;
        match &event.what {
            What::Wrote(write) => self.wrote(device, write, verdict),
            What::Read { record, view: None, own_writes } => self.unavailable(device, *record, own_writes, verdict),
            What::Read { record, view: Some(view), .. } => self.read(device, *record, view, verdict),
            What::ShowedOthers(views) => self.sights.pass_over(device, *views),
            What::Searched(search) => self.searched(device, search, verdict),
            What::Listed(views) => views.iter().for_each(|view| _ = self.shown(device, view, verdict)),
            // Alone, and with no token, a device cannot tell an old disk from a restart.
            What::NewSession if self.standing(device).amnesiac => {
                self.pasts.forget(device);
                self.sights.forget(device);
            }
            What::Reached(update, stage) => self.reached(*update, *stage),
            What::Released(record) => {
                self.standing_mut(device).keeps.remove(record);
                self.standing_mut(device).released.insert(*record);
                self.sights.release(device, *record);
            }
            &What::Ruled { on, revoked } => self.rulings.push(Ruling { at: self.now, by: device, on, revoked }),
            What::RefusedAsFull(bytes) => self.refused_as_full(device, *bytes, verdict),
            &What::RefusedAsCatchingUp { with_session } => self.refused_as_catching_up(device, with_session, verdict),
            What::ToldToCarryOn => {
                self.standing_mut(device).was_told_to_carry_on = true;
                // Once the closing requests have begun, no vehicle will come for what it writes again.
                if self.closing.is_none() {
                    self.repairs.carry_on(device);
                }
            }
            What::WroteAgain(id) => {
                if let Some(&number) = self.ledger.by_id.get(id) {
                    self.pasts.wrote_again(self.ledger, number);
                }
            }
            What::Befell(fate) => self.befell(device, fate, verdict),
            What::Disk { gained, dropped, bytes } => self.disk_changed(device, gained, dropped, *bytes, verdict),
            What::Carried { kind, gained, dropped } => self.carried.change(device, *kind, gained, dropped),
            What::Fetched(record) => {
                let now = self.now;
                self.standing_mut(device).fetched.entry(*record).or_insert(now);
            }
            What::NamedAwaited(devices) => self.named_awaited(device, *devices, verdict),
            What::Closing => self.closing = Some(self.begin_closing()),
            What::NewSession | What::Unanswered(_) | What::Census => {}
            What::AskedToDecide(..) | What::CalledErased { .. } | What::CalledUndone(..) | What::ListedErasures(_) => {}
            What::Decided(..) | What::StoredUndo(_) | What::Witnessed(_) => {}
        }
    }

    fn befell(&mut self, device: DeviceId, fate: &'h Fate, verdict: &mut Verdict) {
        let now = self.now;
        self.last_upset = now;
        if let Fate::Moved(Some(camp)) = fate {
            self.visitors.entry(camp).or_default().insert(device);
        }
        let standing = self.standing_mut(device);
        match fate {
            Fate::Down => standing.down = true,
            Fate::Up => (standing.down, standing.steady_since) = (false, now),
            Fate::Moved(camp) => (standing.camp, standing.steady_since) = (camp.as_deref(), now),
            Fate::Skew(seconds) => (standing.skew, standing.ever_skewed) = (*seconds, true),
            Fate::Stopped(why) => {
                verdict.broken(Clause::Running, || vec![self.line(now, device, format!("stops: {why}"))])
            }
            Fate::Destroyed | Fate::DiskLost | Fate::Salvaged => {
                standing.destroyed = *fate == Fate::Destroyed;
                (standing.is_salvaged, standing.was_told_to_carry_on) = (*fate == Fate::Salvaged, false);
                standing.down |= standing.destroyed;
                (standing.disk_lost_at, standing.amnesiac) = (Some(now), true);
                standing.keys.clear();
                standing.keeps.clear();
                self.losses.extend((*fate != Fate::Salvaged).then_some(device));
                let past = (0..).zip(&self.ledger.entries).filter(|(_, entry)| self.pasts.includes(device, entry));
                let past: Vec<WriteNo> = past.map(|(number, _)| number).collect();
                let shown = past.iter().copied().filter(|&number| self.ledger.entries[number].device != device);
                self.repairs.lose_disk(device, shown.collect(), *fate == Fate::Salvaged);
                self.standing_mut(device).forgotten.extend(past);
                self.copies.lose_disk(device);
                self.carried.lose_disk(device);
                self.standing_mut(device).vanished = self.vanished_with(device);
            }
        }
        if matches!(fate, Fate::Up | Fate::Moved(_)) {
            self.note_arrival(device);
        }
    }

    fn standing(&self, device: DeviceId) -> &Standing<'h> {
        &self.devices[index(device)]
    }

    fn standing_mut(&mut self, device: DeviceId) -> &mut Standing<'h> {
        &mut self.devices[index(device)]
    }

    fn is_shelter(&self, device: DeviceId) -> bool {
        self.history.device(device).role == Role::Shelter
    }

    fn is_ruled_out(&self, device: DeviceId) -> bool {
        self.rulings.iter().any(|ruling| ruling.on == device)
    }

    /// Whether the write's own device had revoked that one by then, and cannot have forgotten it.
    fn writer_had_revoked(&self, number: WriteNo, device: DeviceId) -> bool {
        let entry = &self.ledger.entries[number];
        let mut own = self.rulings.iter().filter(|ruling| ruling.by == entry.device && ruling.at < entry.at);
        own.any(|ruling| ruling.revoked && ruling.on == device && self.is_remembered(ruling))
    }

    /// A ruling can go down with the disk of the shelter that made it.
    fn is_remembered(&self, ruling: &Ruling) -> bool {
        self.standing(ruling.by).disk_lost_at.is_none_or(|lost| lost < ruling.at)
    }

    fn remarks(&self) -> Vec<String> {
        let (writes, records) = (self.ledger.entries.len(), self.ledger.records.len());
        let sample = match self.history.one_record_in {
            1 => "every record".into(),
            n => format!("a sample of 1 record in {n}"),
        };
        let censuses = self.history.events.iter().filter(|event| matches!(event.what, What::Census)).count();
        let disks = if self.history.every_commit { "every commit".into() } else { format!("{censuses} censuses") };
        let perished = self.ledger.entries.iter().filter(|entry| entry.perished).count();
        let (exact, bounded) = (self.versions.exact, self.versions.bounded);
        let mut remarks = vec![
            format!("Followed {sample}: {writes} writes to {records} records. Disks were seen at {disks}."),
            format!("{} disks were lost, and with them every copy of {perished} writes.", self.losses.len()),
            format!("{exact} versions were resolved into their exact updates, and {bounded} only held to bounds."),
        ];
        if let waits @ [_, ..] = &self.unsampled_waits.borrow()[..] {
            remarks.push(format!("{} waits for a copy are explained by records outside the sample:", waits.len()));
            remarks.extend(waits.iter().take(MOST_WAITS_LISTED).cloned());
        }
        remarks
    }
}

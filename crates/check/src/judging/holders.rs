//! The promises of durability and eviction, which rest on who holds each write.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use floodline_api::{DeviceId, Stage, UpdateId};

use super::Judge;
use super::ledger::{Ledger, WriteNo};
use crate::history::Part;
use crate::{Clause, Verdict};

const THREE_DISKS_WITHIN: Duration = Duration::from_secs(120);
/// The slowest radio carries this much twice in half of that time. A longer backlog has no deadline.
const BACKLOG_BYTES: u64 = 900 << 10;

/// Something to check as soon as every disk is known.
enum Claim {
    Acknowledged,
    /// With the devices that were in range throughout.
    ThreeDisks(Vec<DeviceId>),
    Marked(Stage),
    Dropped(DeviceId),
}

pub struct Holders {
    pub stages: Vec<Stage>,
    claims: Vec<(WriteNo, Claim)>,
    /// Writes whose two minutes are running, each with when those began, oldest first.
    spreading: VecDeque<(Duration, WriteNo)>,
    /// Those that have yet to be seen on three disks.
    short: BTreeSet<WriteNo>,
}

impl Holders {
    pub fn new(ledger: &Ledger) -> Self {
        let writes = ledger.entries.len();
        Self {
            stages: vec![Stage::Saved; writes],
            claims: Vec::new(),
            spreading: VecDeque::new(),
            short: BTreeSet::new(),
        }
    }

    pub fn acknowledged(&mut self, number: WriteNo, at: Duration) {
        self.claims.push((number, Claim::Acknowledged));
        self.spreading.push_back((at, number));
        self.short.insert(number);
    }
}

impl Judge<'_> {
    /// However a write is split, every piece of it on every disk must add up to what the client sent.
    /// Every copy must also have the same notes of its device.
    pub(super) fn check_rows(&self, verdict: &mut Verdict) {
        let mut summary_marks = vec![None; self.ledger.entries.len()];
        let mut notes = summary_marks.clone();
        for piece in self.history.rows.iter().flatten() {
            let Some(&number) = self.ledger.by_id.get(&piece.id) else {
                let excused = self.ledger.interrupted.contains(&piece.id);
                verdict.expect(Clause::Intact, excused, || {
                    vec![format!("a disk has {}, which no client wrote", piece.id)]
                });
                continue;
            };
            let sent = self.ledger.entries[number].write.mark;
            let intact = match piece.part {
                Part::Whole => piece.mark == sent,
                Part::Summary => piece.mark == *summary_marks[number].get_or_insert(piece.mark),
                // The clause `Destroyed` judges whether it may be one.
                Part::Body if piece.mark == crate::history::TOMBSTONE => true,
                Part::Body => {
                    let rest = sent.wrapping_sub(piece.mark);
                    rest == *summary_marks[number].get_or_insert(rest)
                }
            };
            let intact = intact && piece.notes.is_none_or(|these| these == *notes[number].get_or_insert(these));
            let complaint = || format!("a disk has something else under that id, as its {:?}", piece.part);
            verdict.expect(Clause::Intact, intact, || vec![self.tell_write(number), complaint()]);
        }
    }

    pub(super) fn disk_changed(
        &mut self,
        device: DeviceId,
        gained: &[u32],
        dropped: &[u32],
        bytes: u64,
        verdict: &mut Verdict,
    ) {
        let capacity = self.history.device(device).capacity_bytes;
        let story = || vec![self.line(self.now, device, format!("has {bytes} bytes on a disk of {capacity}"))];
        verdict.expect(Clause::Cap, bytes <= capacity, story);
        self.standing_mut(device).disk_bytes = bytes;

        gained.iter().for_each(|&row| self.copies.gain(device, row, self.now));
        for &row in dropped {
            let given_up = self.copies.drop(device, row);
            self.holders.claims.extend(given_up.into_iter().map(|number| (number, Claim::Dropped(device))));
        }
    }

    pub(super) fn reached(&mut self, update: UpdateId, stage: Stage) {
        let Some(&number) = self.ledger.by_id.get(&update) else { return };
        for further in [Stage::Custodied, Stage::Lasting] {
            if self.holders.stages[number] < further && further <= stage {
                self.holders.stages[number] = further;
                self.holders.claims.push((number, Claim::Marked(further)));
            }
        }
    }

    pub(super) fn pass_time(&mut self, now: Duration) {
        let is_due = |(since, _): &mut (Duration, _)| *since + THREE_DISKS_WITHIN < now;
        while let Some((since, number)) = self.holders.spreading.pop_front_if(is_due) {
            self.holders.claims.push((number, Claim::ThreeDisks(self.company(number, since))));
        }
        self.now = now;
    }

    /// A device has started or arrived. The writes in its camp that are short of copies get another two minutes.
    pub(super) fn note_arrival(&mut self, device: DeviceId) {
        let Some(camp) = self.standing(device).camp else { return };
        let is_here = |&number: &WriteNo| {
            self.standing(self.ledger.entries[number].device).camp == Some(camp) && !self.lost_disk_since(number)
        };
        let backlog = Vec::from_iter(self.holders.short.iter().copied().filter(is_here));
        let bytes: u64 = backlog.iter().map(|&number| u64::from(self.ledger.entries[number].write.bytes)).sum();
        if bytes * u64::from(self.history.one_record_in) <= BACKLOG_BYTES {
            self.holders.spreading.extend(backlog.into_iter().map(|number| (self.now, number)));
        }
    }

    /// The others with room for a copy that have been up and in one camp with the writer ever `since`.
    fn company(&self, number: WriteNo, since: Duration) -> Vec<DeviceId> {
        let writer = self.ledger.entries[number].device;
        let camp = self.standing(writer).camp;
        let stayed = |device: DeviceId| {
            let standing = self.standing(device);
            standing.camp == camp && !standing.down && standing.steady_since <= since && !self.is_ruled_out(device)
        };
        let visitors = camp.into_iter().flat_map(|camp| &self.visitors[camp]).copied();
        let others =
            visitors.filter(|&other| other != writer && stayed(other) && self.can_keep_a_second_copy(other, number));
        if stayed(writer) { others.collect() } else { Vec::new() }
    }

    /// A device that is more than half full may refuse carry work.
    pub(super) fn has_room(&self, device: DeviceId) -> bool {
        self.standing(device).disk_bytes < self.history.device(device).capacity_bytes / 2
    }

    /// A device that refuses carry work still keeps the only other copy of a write, up to three fifths of its disk.
    fn can_keep_a_second_copy(&self, device: DeviceId, number: WriteNo) -> bool {
        let bytes = self.standing(device).disk_bytes + u64::from(self.ledger.entries[number].write.bytes);
        self.has_room(device) || bytes < self.history.device(device).capacity_bytes / 5 * 3
    }

    /// Call it only when every disk is known.
    pub(super) fn check_holders(&mut self, verdict: &mut Verdict) {
        let mut copied = Vec::new();
        for (number, claim) in std::mem::take(&mut self.holders.claims) {
            let (holders, writer) = (self.copies.counted(number), self.ledger.entries[number].device);
            let mut expect = |clause, holds, device, words: &str| {
                verdict.expect(clause, holds, || {
                    self.tell_travels(
                        number,
                        device,
                        format!("{words}, and its holders are {}", self.names(holders.clone())),
                    )
                });
            };
            match claim {
                // Between two censuses, the writer may have had time to hand it over and let go.
                Claim::Acknowledged => {
                    let handed_over = !self.history.every_commit && self.is_custody(holders.clone());
                    let synced = self.copies.hold(number, writer).is_counted();
                    expect(Clause::Acknowledged, synced || handed_over, writer, "has acknowledged it");
                }
                // Between two censuses, they may have filled up.
                Claim::ThreeDisks(company) => {
                    let copies = company.iter().filter(|other| self.has_room(**other)).take(2).count();
                    if copies > 0 {
                        // A full phone's second copy is whole on its disk, though it earns no receipt.
                        let full = self.second_holders(number).filter(|holder| !self.has_room(*holder));
                        let disks = BTreeSet::from_iter(holders.clone().chain(full));
                        let has_them = disks.len() > copies;
                        expect(Clause::ThreeDisks, has_them, writer, "has had company for 2 minutes");
                    } else if company.iter().any(|other| self.can_keep_a_second_copy(*other, number)) {
                        let has_two = holders.clone().chain(self.second_holders(number)).any(|it| it != writer);
                        expect(Clause::ThreeDisks, has_two, writer, "has had a neighbour with some room for 2 minutes");
                    }
                    copied.extend(holders.clone().nth(2).map(|_| number));
                }
                Claim::Marked(stage) => {
                    let pledged = holders.clone().filter(|holder| !self.writer_had_ruled_out(number, *holder));
                    if stage == Stage::Lasting {
                        expect(Clause::Lasting, self.is_lasting(pledged), writer, "has called it lasting");
                    } else {
                        expect(Clause::Custodied, self.is_custody(pledged), writer, "has called it custodied");
                    }
                }
                Claim::Dropped(device) => {
                    let others = holders.clone().filter(|holder| *holder != device);
                    expect(Clause::Eviction, self.is_custody(others.clone()), device, "has let go");
                    match self.holders.stages[number] {
                        Stage::Saved => {}
                        Stage::Custodied => expect(Clause::Pledged, self.is_custody(others), device, "has let go"),
                        Stage::Lasting => expect(Clause::Pledged, self.is_lasting(others), device, "has let go"),
                    }
                }
            }
        }
        for number in copied {
            self.holders.short.remove(&number);
        }
    }

    /// Whether the write's own device had declared that one lost or revoked it by then, and cannot have forgotten.
    fn writer_had_ruled_out(&self, number: WriteNo, device: DeviceId) -> bool {
        let entry = &self.ledger.entries[number];
        let mut own = self.rulings.iter().filter(|ruling| ruling.by == entry.device && ruling.at < entry.at);
        own.any(|ruling| ruling.on == device && self.is_remembered(ruling))
    }

    pub(super) fn lost_disk_since(&self, number: WriteNo) -> bool {
        let entry = &self.ledger.entries[number];
        self.standing(entry.device).disk_lost_at.is_some_and(|lost| lost >= entry.at)
    }

    fn is_custody(&self, mut holders: impl Iterator<Item = DeviceId> + Clone) -> bool {
        holders.clone().nth(2).is_some() && holders.any(|holder| self.is_shelter(holder))
    }

    fn is_lasting(&self, holders: impl Iterator<Item = DeviceId> + Clone) -> bool {
        self.is_custody(holders.clone()) && self.sheltered_camps(holders) >= self.homes_needed()
    }

    /// 3, or all the camps that have a shelter.
    pub(super) fn homes_needed(&self) -> usize {
        let shelters = self.shelters.iter().copied().filter(|shelter| !self.is_ruled_out(*shelter));
        self.sheltered_camps(shelters)
    }

    /// Whether it can be one of the shelters that make a write lasting.
    pub(super) fn is_home(&self, device: DeviceId) -> bool {
        self.is_shelter(device) && !self.history.device(device).is_headquarters
    }

    /// The number of camps in which these devices include a shelter, up to the 3 that a promise can ask for.
    pub(super) fn sheltered_camps(&self, devices: impl Iterator<Item = DeviceId>) -> usize {
        let camps = devices.filter(|device| self.is_home(*device)).map(|shelter| &self.history.device(shelter).camp);
        let mut met = BTreeSet::new();
        camps.filter(|camp| met.insert(*camp)).take(3).count()
    }
}

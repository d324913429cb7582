//! Hubs, phones and the rules for cores, with no bodies or disk limits.

use std::collections::{BTreeMap, BTreeSet};

pub type District = u8;
/// A phone, and how many writes it had made before.
pub type UpdateId = (usize, usize);
pub type Verdict = Result<(), &'static str>;
/// A hub, and how many disks it had lost before.
type Stream = (usize, u32);
type VersionVector = BTreeMap<Stream, u32>;

pub fn ensure(holds: bool, otherwise: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise) }
}

/// Each rule can be switched off, to show that the checks need it. journal/cores.md states them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    CoresKeepTheirNeeds,
    SegmentsDependOnCores,
    CoresMeetNeeds,
    UpdatesAreAppliedOnce,
    UnvouchedSegmentsGoWhole,
    VouchersAreOfTwoCamps,
    WritesWaitForTheirPast,
    OnlyWholeSegmentsArePledged,
}

#[derive(Clone, Copy)]
pub struct Rules {
    pub without: Option<Rule>,
}

impl Rules {
    fn has(self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

fn covers(vector: &VersionVector, needs: &VersionVector) -> bool {
    needs.iter().all(|(stream, n)| vector.get(stream).unwrap_or(&0) >= n)
}

#[derive(Clone)]
pub struct Update {
    pub id: UpdateId,
    /// All that its writer had shown, by id and by position.
    past: BTreeSet<UpdateId>,
    needs: VersionVector,
    is_forged: bool,
}

/// A segment of one update, or its core.
#[derive(Clone)]
struct Item {
    stream: Stream,
    position: u32,
    needs: VersionVector,
    update: Update,
    /// The vouchers' camps, if it is a core.
    vouchers: Option<[usize; 2]>,
    /// The camp of the device whose word a whole segment carries.
    endorser: Option<usize>,
}

pub struct Hub {
    rules: Rules,
    stream: Stream,
    camp: usize,
    /// The fleet's key has certified it.
    may_vouch: bool,
    pub district: District,
    /// Each item with the district in which it was taken.
    log: Vec<(Item, District)>,
    vector: VersionVector,
    /// The same, if cores are left out.
    came_whole: VersionVector,
    pub shown: BTreeSet<UpdateId>,
}

impl Hub {
    pub fn new(rules: Rules, number: usize, (camp, district, may_vouch): (usize, District, bool)) -> Self {
        let (log, vector, came_whole, shown) = Default::default();
        Self { rules, stream: (number, 0), camp, may_vouch, district, log, vector, came_whole, shown }
    }

    fn vector(&self, counts_cores: bool) -> &VersionVector {
        if counts_cores { &self.vector } else { &self.came_whole }
    }

    fn admits(&self, item: &Item) -> bool {
        let is_next = self.vector(true).get(&item.stream).unwrap_or(&0) + 1 == item.position;
        let is_vouched = |[one, other]: [usize; 2]| one != other || !self.rules.has(Rule::VouchersAreOfTwoCamps);
        let is_valid = item.vouchers.map_or(!item.update.is_forged, is_vouched);
        is_next && is_valid && covers(self.vector(self.rules.has(Rule::CoresMeetNeeds)), &item.needs)
    }

    fn add(&mut self, item: Item) -> Verdict {
        ensure(!item.update.is_forged, "one camp's devices forge an update")?;
        ensure(item.update.past.is_subset(&self.shown), "a hub shows an update before its past")?;
        let is_new = self.shown.insert(item.update.id);
        ensure(is_new || self.rules.has(Rule::UpdatesAreAppliedOnce), "a hub applies an update twice")?;
        self.vector.insert(item.stream, item.position);
        self.came_whole.extend(item.vouchers.is_none().then_some((item.stream, item.position)));
        self.log.push((item, self.district));
        Ok(())
    }

    /// Sends up to `most` items from the last `kept` of its log. With `cores_first`, it makes cores at home too.
    pub fn feed(&self, peer: &mut Self, kept: usize, mut most: usize, cores_first: bool) -> Verdict {
        for (item, taken_in) in &self.log[self.log.len().saturating_sub(kept)..] {
            if peer.vector.get(&item.stream) >= Some(&item.position) {
                continue;
            }
            let mut item = item.clone();
            let is_abroad = *taken_in != peer.district;
            if item.vouchers.is_none() {
                let alone = item.endorser.filter(|&it| self.may_vouch && it != self.camp).map(|it| [it, self.camp]);
                let together =
                    (self.may_vouch && peer.may_vouch && self.camp != peer.camp).then_some([self.camp, peer.camp]);
                item.vouchers = if is_abroad { alone.or(together) } else { alone.filter(|_| cores_first) };
                item.endorser = item.endorser.or(together.map(|_| self.camp));
                if item.vouchers.is_some() {
                    item.needs.retain(|_, _| self.rules.has(Rule::CoresKeepTheirNeeds));
                } else if is_abroad && !self.rules.has(Rule::UnvouchedSegmentsGoWhole) {
                    continue;
                }
            }
            if most > 0 && peer.admits(&item) {
                peer.add(item)?;
                most -= 1;
            }
        }
        Ok(())
    }

    /// Gives the peer the bundle of its `nth` whole segment, and its annex too if the peer has only the core.
    pub fn give_bundle(&self, peer: &mut Self, nth: usize) -> Verdict {
        let Some((whole, _)) = self.log.iter().filter(|(item, _)| item.vouchers.is_none()).nth(nth) else {
            return Ok(());
        };
        let is_same = |(it, _): &&mut (Item, _)| (it.stream, it.position) == (whole.stream, whole.position);
        let Some((held, _)) = peer.log.iter_mut().find(is_same) else { return Ok(()) };
        if self.rules.has(Rule::OnlyWholeSegmentsArePledged) {
            *held = whole.clone();
        }
        ensure(held.vouchers.is_none(), "a receipt speaks of a write that its holder cannot prove")
    }

    /// Thieves who have every device of this camp offer the peer a forged update, whole and as a core.
    pub fn forge_for(&self, peer: &mut Self) -> Verdict {
        let update = Update { id: (usize::MAX, 0), past: BTreeSet::new(), needs: BTreeMap::new(), is_forged: true };
        for vouchers in [None, Some([self.camp; 2])] {
            let (stream, needs) = ((self.stream.0, u32::MAX), BTreeMap::new());
            let item = Item { stream, position: 1, needs, update: update.clone(), vouchers, endorser: Some(self.camp) };
            if peer.admits(&item) {
                peer.add(item)?;
            }
        }
        Ok(())
    }

    pub fn wipe(&mut self) {
        (self.log, self.vector, self.came_whole, self.shown) = Default::default();
        self.stream.1 += 1;
    }

    pub fn progress(&self) -> usize {
        self.log.len()
    }

    /// Whether it has all that the update depends on.
    pub fn meets(&self, update: &Update) -> bool {
        covers(self.vector(true), &update.needs) && update.past.is_subset(&self.shown)
    }

    fn place(&mut self, update: &Update) -> Verdict {
        let needs = self.vector(self.rules.has(Rule::SegmentsDependOnCores)).clone();
        let (stream, position) = (self.stream, self.vector(true).get(&self.stream).unwrap_or(&0) + 1);
        self.add(Item { stream, position, needs, update: update.clone(), vouchers: None, endorser: None })
    }
}

#[derive(Default)]
pub struct Phone {
    number: usize,
    pub writes: Vec<Update>,
    /// Its cache, and the positions that it is as of.
    shown: BTreeSet<UpdateId>,
    vector: VersionVector,
}

impl Phone {
    pub fn new(number: usize) -> Self {
        Self { number, ..Self::default() }
    }

    pub fn write(&mut self) {
        let id = (self.number, self.writes.len());
        self.writes.push(Update { id, past: self.shown.clone(), needs: self.vector.clone(), is_forged: false });
        self.shown.insert(id);
    }

    /// It hands in whatever the hub lacks, in any district, and takes the hub's news if that is not behind its own.
    pub fn visit(&mut self, hub: &mut Hub) -> Verdict {
        for update in &self.writes {
            if !hub.shown.contains(&update.id) && (hub.meets(update) || !hub.rules.has(Rule::WritesWaitForTheirPast)) {
                hub.place(update)?;
            }
        }
        if covers(hub.vector(true), &self.vector) {
            let is_kept = |id: &UpdateId| id.0 == self.number || hub.shown.contains(id);
            ensure(self.shown.iter().all(is_kept), "a cache goes backward")?;
            self.shown.extend(&hub.shown);
            self.vector = hub.vector(true).clone();
        }
        Ok(())
    }
}

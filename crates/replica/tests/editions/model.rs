//! Hubs, phones and the rules for editions, with no bodies, signatures or disk limits.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

pub type District = u8;
/// A phone, and how many writes it had made before.
pub type UpdateId = (usize, usize);
pub type Verdict = Result<(), &'static str>;

pub fn ensure(holds: bool, otherwise: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise) }
}

/// Each rule can be switched off, to show that the checks need it. journal/editions.md states them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    SlicesDependOnEditions,
    OverdueSlicesLeaveTheirDistrict,
    EditionsHaveVisitorsUpdates,
    OnlyOwnEditionsCountAsCover,
    GrownCutsArePublished,
    EditionsDependOnEditions,
    CutsAreNotDependencies,
    EachEditionClaimsOnlyItsOwnCut,
    EachRunHasANewStream,
    UpdatesAreAppliedOnce,
    CutsAdmitSlices,
    CutsAdmitWrites,
    WritesWaitForTheirPast,
    CachesMetByACutGetCopies,
    CachesOlderThanASkipGetCopies,
    MovedPhonesHandInAgain,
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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stream {
    is_of_editions: bool,
    hub: usize,
    run: u32,
}

#[derive(Clone, Default)]
pub struct VersionVector(BTreeMap<Stream, u32>);

impl VersionVector {
    fn get(&self, stream: Stream) -> u32 {
        self.0.get(&stream).copied().unwrap_or(0)
    }

    fn has(&self, batch: &Batch) -> bool {
        self.get(batch.stream) >= batch.position
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(&stream, &position)| self.get(stream) >= position)
    }

    pub fn merge(&mut self, other: &Self) {
        for (&stream, &position) in &other.0 {
            self.0.insert(stream, position.max(self.get(stream)));
        }
    }

    fn only(&self, is_of_editions: bool) -> Self {
        Self(self.0.clone().into_iter().filter(|(stream, _)| stream.is_of_editions == is_of_editions).collect())
    }
}

pub struct Update {
    pub id: UpdateId,
    /// Its true causal history, which only the checks read.
    past: BTreeSet<UpdateId>,
    /// The same, as its writer names it.
    pub needs: VersionVector,
    enrolled_in: District,
}

/// A camp's segment, or an edition.
pub struct Batch {
    stream: Stream,
    position: u32,
    needs: VersionVector,
    updates: Vec<Rc<Update>>,
    /// The segments that an edition stands for. A segment has none.
    cut: VersionVector,
    made_in: District,
}

/// A batch on one hub's disk.
struct Held {
    batch: Rc<Batch>,
    taken_in: District,
    is_overdue: bool,
}

pub struct Hub {
    rules: Rules,
    number: usize,
    run: u32,
    pub district: District,
    log: Vec<Held>,
    vector: VersionVector,
    /// The merged cuts of its editions.
    cuts: VersionVector,
    /// The editions that it held when it last admitted a segment by a cut.
    skipped_at: VersionVector,
    pub shown: BTreeSet<UpdateId>,
    /// The updates that it need not publish.
    published: BTreeSet<UpdateId>,
}

impl Hub {
    pub fn new(rules: Rules, number: usize, district: District) -> Self {
        let (log, vector, cuts, skipped_at, shown, published) = Default::default();
        Self { rules, number, run: 0, district, log, vector, cuts, skipped_at, shown, published }
    }

    pub fn wipe(&mut self) {
        *self = Self { run: self.run + 1, ..Self::new(self.rules, self.number, self.district) };
    }

    /// Grows whenever the log changes.
    pub fn progress(&self) -> usize {
        self.log.len() + self.log.iter().filter(|held| held.is_overdue).count()
    }

    /// Every position that it has, as a segment or through an edition.
    pub fn known(&self) -> VersionVector {
        let mut known = self.vector.clone();
        known.merge(&self.cuts);
        known
    }

    pub fn uncovered(&self) -> impl Iterator<Item = &Rc<Batch>> {
        let batches = self.log.iter().map(|held| &held.batch);
        batches.filter(|batch| !batch.stream.is_of_editions && !self.cuts.has(batch))
    }

    fn admit(&mut self, batch: &Rc<Batch>) -> Verdict {
        let mut needs = batch.needs.clone();
        needs.0.insert(batch.stream, batch.position - 1);
        let depends_on_cut = !self.rules.has(Rule::CutsAreNotDependencies) && batch.made_in == self.district;
        if depends_on_cut && !self.vector.covers(&batch.cut) {
            return Ok(());
        }
        let is_met_by_a_cut = self.rules.has(Rule::CutsAdmitSlices) && self.known().covers(&needs);
        if self.vector.has(batch) || !(self.vector.covers(&needs) || is_met_by_a_cut) {
            return Ok(());
        }
        if !self.vector.covers(&needs) && self.rules.has(Rule::CachesOlderThanASkipGetCopies) {
            self.skipped_at = self.vector.only(true);
        }
        self.log.push(Held { batch: batch.clone(), taken_in: self.district, is_overdue: false });
        self.vector.0.insert(batch.stream, batch.position);
        self.cuts.merge(&batch.cut);
        for update in &batch.updates {
            self.published.extend(batch.stream.is_of_editions.then_some(update.id));
            if self.shown.contains(&update.id) {
                ensure(self.rules.has(Rule::UpdatesAreAppliedOnce), "a hub applies an update twice")?;
            } else {
                ensure(update.past.is_subset(&self.shown), "a hub shows an update before its past")?;
                self.shown.insert(update.id);
            }
        }
        Ok(())
    }

    fn make(&mut self, stream: Stream, needs: VersionVector, updates: Vec<Rc<Update>>, cut: VersionVector) -> Verdict {
        let position = self.vector.get(stream) + 1;
        self.admit(&Rc::new(Batch { stream, position, needs, updates, cut, made_in: self.district }))
    }

    fn place(&mut self, update: &Rc<Update>) -> Verdict {
        let needs =
            if self.rules.has(Rule::SlicesDependOnEditions) { self.vector.clone() } else { self.vector.only(false) };
        let stream = Stream { is_of_editions: false, hub: self.number, run: self.run };
        self.make(stream, needs, vec![update.clone()], VersionVector::default())
    }

    /// Publishes all that its editions lack, in editions of that many segments.
    pub fn publish(&mut self, slices_in_each: usize) -> Verdict {
        let (rules, slices) = (self.rules, Vec::from_iter(self.uncovered().cloned()));
        let run = if rules.has(Rule::EachRunHasANewStream) { self.run } else { 0 };
        for part in slices.chunks(slices_in_each) {
            let claimed = if rules.has(Rule::EachEditionClaimsOnlyItsOwnCut) { part } else { &slices };
            let cut = VersionVector(claimed.iter().map(|slice| (slice.stream, slice.position)).collect());
            let mut seen = self.published.clone();
            let updates = part.iter().flat_map(|slice| &slice.updates).filter(|update| {
                seen.insert(update.id)
                    && (rules.has(Rule::EditionsHaveVisitorsUpdates) || update.enrolled_in == self.district)
            });
            let updates = Vec::from_iter(updates.cloned());
            if !updates.is_empty() || rules.has(Rule::GrownCutsArePublished) {
                let needs =
                    if rules.has(Rule::EditionsDependOnEditions) { self.vector.only(true) } else { Default::default() };
                self.make(Stream { is_of_editions: true, hub: self.number, run }, needs, updates, cut)?;
            }
        }
        Ok(())
    }

    /// Ten days pass.
    pub fn age(&mut self) {
        for held in self.log.iter_mut().filter(|held| !held.batch.stream.is_of_editions && !self.cuts.has(&held.batch))
        {
            held.is_overdue = self.rules.has(Rule::OverdueSlicesLeaveTheirDistrict);
        }
    }

    /// Offers the last `kept` batches of its log, until the peer has taken `most`.
    pub fn feed(&self, peer: &mut Hub, kept: usize, most: usize) -> Verdict {
        if !self.rules.has(Rule::OnlyOwnEditionsCountAsCover) {
            peer.published.extend(&self.published);
        }
        let had = peer.log.len();
        for Held { batch, taken_in, is_overdue } in &self.log[self.log.len().saturating_sub(kept)..] {
            let is_in_scope = if *is_overdue { !peer.cuts.has(batch) } else { *taken_in == peer.district };
            if (batch.stream.is_of_editions || is_in_scope) && peer.log.len() - had < most {
                peer.admit(batch)?;
            }
        }
        Ok(())
    }
}

pub struct Phone {
    rules: Rules,
    number: usize,
    enrolled_in: District,
    pub district: District,
    /// What the cache is as of.
    vector: VersionVector,
    cache: BTreeSet<UpdateId>,
    past: BTreeSet<UpdateId>,
    pub writes: Vec<Rc<Update>>,
    /// Where each of its writes has been placed.
    placed: BTreeMap<UpdateId, District>,
    pub settled: BTreeSet<UpdateId>,
}

impl Phone {
    pub fn new(rules: Rules, number: usize, district: District) -> Self {
        let (vector, cache, past, writes, placed, settled) = Default::default();
        Self { rules, number, enrolled_in: district, district, vector, cache, past, writes, placed, settled }
    }

    pub fn write(&mut self) {
        let id = (self.number, self.writes.len());
        let update = Update { id, past: self.past.clone(), needs: self.vector.clone(), enrolled_in: self.enrolled_in };
        self.writes.push(Rc::new(update));
        self.past.insert(id);
    }

    /// Receipts stay in the district in which a write was placed.
    pub fn hear_receipts(&mut self) {
        self.settled.extend(self.placed.iter().filter(|&(_, &district)| district == self.district).map(|(&id, _)| id));
    }

    pub fn visit(&mut self, hub: &mut Hub) -> Verdict {
        let rules = self.rules;
        if std::mem::replace(&mut self.district, hub.district) != hub.district
            && rules.has(Rule::MovedPhonesHandInAgain)
        {
            self.placed.clear();
        }
        let meets = |hub: &Hub, needs: &VersionVector| {
            hub.vector.covers(needs) || (rules.has(Rule::CutsAdmitWrites) && hub.known().covers(needs))
        };
        for update in self.writes.iter().filter(|update| !self.settled.contains(&update.id)) {
            let is_next = update.id.1.checked_sub(1).is_none_or(|before| hub.shown.contains(&(self.number, before)));
            let is_ready = meets(hub, &update.needs) || !rules.has(Rule::WritesWaitForTheirPast);
            if is_next && is_ready && !self.placed.contains_key(&update.id) {
                self.placed.insert(update.id, hub.district);
                hub.place(update)?;
            }
        }
        if meets(hub, &self.vector) { self.refresh(hub) } else { Ok(()) }
    }

    /// The hub replays the updates that its log has beyond the cache's vector if it can, and otherwise sends copies.
    fn refresh(&mut self, hub: &Hub) -> Verdict {
        let can_replay = hub.vector.covers(&self.vector) || !self.rules.has(Rule::CachesMetByACutGetCopies);
        if can_replay && self.vector.covers(&hub.skipped_at) {
            let within = hub.log.iter().filter(|held| self.vector.has(&held.batch));
            let within: BTreeSet<_> = within.flat_map(|held| &held.batch.updates).map(|update| update.id).collect();
            ensure(
                !hub.shown.difference(&within).any(|id| self.cache.contains(id)),
                "a cache applies an update twice",
            )?;
        }
        ensure(self.cache.is_subset(&hub.shown), "a cache goes backward")?;
        (self.vector, self.cache) = (hub.vector.clone(), hub.shown.clone());
        self.past.extend(&hub.shown);
        Ok(())
    }
}

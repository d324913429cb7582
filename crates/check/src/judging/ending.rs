//! What must be true once writes have stopped, among devices that have stayed in touch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, Stage};
use foldhash::HashMap;

use super::ledger::WriteNo;
use super::versions::Bounds;
use super::{Judge, LOSSES_COVERED, Ruling};
use crate::history::{Extent, Fate, View, What, index};
use crate::{Clause, Verdict};

const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(600);

/// "Unavailable here", or a view, with its updates if they could be judged.
type Answer<'h> = Option<(&'h View, Option<Bounds>)>;

pub struct Closing<'h> {
    /// For each device that is up, a number that it shares with those that it is connected to.
    groups: Vec<Option<usize>>,
    answers: BTreeMap<RecordId, BTreeMap<DeviceId, Answer<'h>>>,
}

impl<'h> Closing<'h> {
    pub fn answer(&mut self, record: RecordId, device: DeviceId, answer: Answer<'h>) {
        self.answers.entry(record).or_default().insert(device, answer);
    }
}

/// Connected devices, with a shelter among them.
struct Group {
    members: BTreeSet<DeviceId>,
    shelters: Vec<DeviceId>,
    /// Shelters that the group cannot reach, and has not been told are lost. Copies may be meant for them.
    absent_shelters: usize,
    /// For each write, whether it is excused for depending on one that no member has.
    cut_off: Vec<bool>,
}

impl<'h> Judge<'h> {
    /// Devices count as connected by their camps, and by the contacts in the second half of the quiet time.
    pub(super) fn begin_closing(&self) -> Closing<'h> {
        let events = &self.history.events[..self.event];
        let busy = |what: &What| matches!(what, What::Wrote(_) | What::Befell(Fate::Destroyed));
        let since =
            (events.iter().rfind(|event| busy(&event.what)).map_or(Duration::ZERO, |event| event.at) + self.now) / 2;

        let present = |device: &DeviceId| !self.standing(*device).down && !self.is_ruled_out(*device);
        let mut groups: Vec<_> =
            self.history.device_ids().map(|device| present(&device).then_some(index(device))).collect();
        let mut join = |a: DeviceId, b: DeviceId| {
            if let (Some(from), Some(to)) = (groups[index(a)], groups[index(b)])
                && from != to
            {
                groups.iter_mut().filter(|group| **group == Some(from)).for_each(|group| *group = Some(to));
            }
        };
        // One device stands for each camp, and each for itself.
        let mut stands_for = HashMap::<&str, DeviceId>::default();
        for device in self.history.device_ids().filter(present) {
            stands_for.insert(&self.history.device(device).name, device);
            self.standing(device).camp.inspect(|camp| join(device, *stands_for.entry(camp).or_insert(device)));
        }
        for event in events.iter().filter(|event| event.at >= since) {
            if let What::Befell(Fate::Moved(Some(camp))) = &event.what {
                stands_for.get(&**camp).inspect(|host| join(event.device, **host));
            }
        }
        for (_, a, b) in self.history.contacts.iter().filter(|(at, ..)| *at >= since) {
            stands_for.get(&**a).zip(stands_for.get(&**b)).inspect(|(a, b)| join(**a, **b));
        }
        Closing { groups, answers: BTreeMap::new() }
    }

    pub(super) fn are_connected(&self, a: DeviceId, b: DeviceId) -> bool {
        self.closing.as_ref().is_some_and(|closing| {
            closing.groups[index(a)].is_some_and(|group| closing.groups[index(b)] == Some(group))
        })
    }

    /// Whether the run has ended, and the devices that are connected to this one have a shelter, the write's summary,
    /// and all that the write depends on.
    pub(super) fn is_showable_in_the_end(&self, device: DeviceId, number: WriteNo) -> bool {
        if !self.shelters.iter().any(|&shelter| self.are_connected(device, shelter)) {
            return false;
        }
        let members: BTreeSet<_> = self.history.device_ids().filter(|&id| self.are_connected(device, id)).collect();
        !self.pasts.stranded[number]
            && self.copies.has_summary_among(number, &members)
            && !self.cut_off_from(&members)[number]
    }

    pub(super) fn must_have_heard(&self, device: DeviceId, ruling: &Ruling) -> bool {
        self.are_connected(device, ruling.by) && self.is_remembered(ruling)
    }

    fn knows_is_lost(&self, device: DeviceId, lost: DeviceId) -> bool {
        self.rulings.iter().any(|ruling| ruling.on == lost && self.must_have_heard(device, ruling))
    }

    /// Whether a shelter has had a neighbour for ten minutes, and in all that time every write that a lost disk of its held
    /// or showed, with all that those depend on.
    fn has_long_had_its_disk_back(&self, device: DeviceId) -> bool {
        let (ours, then) = (self.standing(device), self.now.saturating_sub(CAUGHT_UP_WITHIN));
        let is_steady =
            |id| !self.standing(id).down && self.standing(id).steady_since <= then && !self.is_ruled_out(id);
        let is_beside = |id| id != device && self.standing(id).camp == ours.camp && is_steady(id);
        let is_due =
            self.is_shelter(device) && self.history.every_commit && ours.disk_lost_at.is_some_and(|at| at <= then);
        if !is_due || !is_steady(device) || !self.history.device_ids().any(is_beside) {
            return false;
        }
        let lacks = |number| !self.copies.has_summary_since(number, device, then);
        let (waits, held_back) = (self.pasts.resting_on(lacks), BTreeSet::from_iter(self.repairs.held_back(lacks)));
        let held =
            (0..self.ledger.entries.len()).filter(|&it| self.copies.counted_for_summary(it).any(|id| id == device));
        held.chain(ours.forgotten.iter().copied()).all(|it| !lacks(it) && !waits[it] && !held_back.contains(&it))
    }

    pub(super) fn refused_as_catching_up(&self, device: DeviceId, with_session: bool, verdict: &mut Verdict) {
        // A token may name what no longer exists, and no device can know that. Only the person can give it up.
        let is_gone = |&number: &WriteNo| {
            self.pasts.stranded[number]
                || !self.copies.summary_holders(number).any(|holder| self.are_connected(device, holder))
        };
        // Once it has answered, the token is one of this disk's own.
        let has_old_token = with_session && self.standing(device).amnesiac;
        // A repaired device remembers what it had shown, as a token does, until it is told to carry on.
        let awaits_a_person = self.standing(device).is_salvaged && !self.standing(device).was_told_to_carry_on;
        let remembers = has_old_token || awaits_a_person;
        let hopeless = remembers && self.closing.is_some() && self.standing(device).forgotten.iter().any(is_gone);
        let overdue =
            !hopeless && self.shelters.iter().any(|shelter| *shelter != device && self.are_connected(device, *shelter));
        let lost_at = self.standing(device).disk_lost_at;
        let is_needless = !with_session && self.has_long_had_its_disk_back(device);
        verdict.expect(Clause::Running, lost_at.is_some() && !overdue && !is_needless, || {
            let mut story = self.tell_fates(device, lost_at.unwrap_or(self.now));
            let words = if is_needless {
                "is still catching up, though it has long had back all that it lost"
            } else if lost_at.is_some() {
                "is still catching up at the end"
            } else {
                "is catching up, but has lost nothing"
            };
            story.push(self.line(self.now, device, words));
            story
        });
    }

    pub(super) fn check_ending(&self, verdict: &mut Verdict) {
        let Some(closing) = &self.closing else { return };
        self.check_none_stranded(verdict);
        let numbers: BTreeSet<_> = self.shelters.iter().filter_map(|shelter| closing.groups[index(*shelter)]).collect();
        for number in numbers {
            let members: BTreeSet<_> =
                self.history.device_ids().filter(|id| closing.groups[index(*id)] == Some(number)).collect();
            let (shelters, absent): (Vec<_>, Vec<_>) =
                self.shelters.iter().partition(|shelter| members.contains(shelter));
            let absent_shelters = absent
                .into_iter()
                .filter(|lost| self.is_home(*lost) && !self.knows_is_lost(shelters[0], *lost))
                .count();
            let group = Group { cut_off: self.cut_off_from(&members), members, shelters, absent_shelters };
            // Two losses could strand these, and no device has room to mend that. A mark would be a false one.
            let unmarkable = self.pasts.perhaps_resting_on(self.ledger, |earlier| {
                let has_it = |member: &DeviceId| self.copies.has_summary(earlier, *member);
                // No mark may rest on a revoked device.
                self.copies
                    .summary_holders(earlier)
                    .filter(|holder| !self.is_ruled_out(*holder))
                    .nth(LOSSES_COVERED)
                    .is_none()
                    && group.members.iter().all(|member| has_it(member) || !self.has_room(*member))
            });
            for number in (0..self.ledger.entries.len()).filter(|number| self.is_due(&group, *number)) {
                self.check_copies(&group, number, unmarkable[number], verdict);
            }
            for (record, answers) in &closing.answers {
                self.check_record(&group, *record, answers, verdict);
            }
        }
    }

    /// A mark promises that a write can be shown without any two devices, whether they are lost or only out of reach.
    fn cut_off_from(&self, members: &BTreeSet<DeviceId>) -> Vec<bool> {
        let away = self.history.device_ids().filter(|id| !members.contains(id) && !self.losses.contains(id));
        let is_covered = self.losses.len() + away.count() <= LOSSES_COVERED;
        let is_beyond = |earlier| {
            !self.copies.has_summary_among(earlier, members)
                && !self.carriers(earlier).any(|(carrier, _)| members.contains(&carrier))
        };
        let is_unmarked = |&number: &WriteNo| self.holders.stages[number] == Stage::Saved;
        let held_back: BTreeSet<_> = self.repairs.held_back(is_beyond).filter(is_unmarked).collect();
        let resting = self.pasts.resting_on(|earlier| is_beyond(earlier) || held_back.contains(&earlier));
        let resting = resting.into_iter().enumerate().map(|(number, rests)| rests || held_back.contains(&number));
        let resting = resting.zip(&self.holders.stages);
        resting.map(|(rests, stage)| rests && !(is_covered && *stage >= Stage::Custodied)).collect()
    }

    fn check_none_stranded(&self, verdict: &mut Verdict) {
        let shelters_lost = self.losses.iter().filter(|device| self.is_home(**device)).count();
        let frail = self.pasts.resting_on(|earlier| self.copies.summary_holders(earlier).nth(LOSSES_COVERED).is_none());
        let on_the_revoked = self.resting_on_the_revoked();
        for (number, stage) in self.holders.stages.iter().enumerate() {
            if *stage >= Stage::Custodied && self.losses.is_empty() {
                verdict.expect(Clause::Survives, !frail[number] && !on_the_revoked.contains(&number), || {
                    let words = "marked it, and an update that it depends on would go with two disks";
                    self.tell_travels(number, self.ledger.entries[number].device, words)
                });
            }
            let covered = match stage {
                Stage::Saved => false,
                Stage::Custodied => self.losses.len() <= LOSSES_COVERED,
                Stage::Lasting => self.losses.len() <= LOSSES_COVERED || shelters_lost < self.homes_needed(),
            };
            if covered {
                let whole = self.copies.whole_holders(number).next().is_some();
                verdict.expect(Clause::Survives, whole && !self.pasts.stranded[number], || {
                    let writer = self.ledger.entries[number].device;
                    self.tell_travels(
                        number,
                        writer,
                        "wrote it, and it or an update that it depends on is now on no disk",
                    )
                });
            }
        }
    }

    /// The writes that depend on an unmarked one whose third disk is that of a device that their writer had revoked.
    fn resting_on_the_revoked(&self) -> BTreeSet<WriteNo> {
        let mut writes = BTreeSet::new();
        for revoked in self.rulings.iter().filter(|ruling| ruling.revoked).map(|ruling| ruling.on) {
            let rests = self.pasts.resting_on(|earlier| {
                let mut others = self.copies.summary_holders(earlier).filter(|holder| *holder != revoked);
                let is_new = self.ledger.entries[earlier].write.asked.is_some();
                is_new && self.holders.stages[earlier] == Stage::Saved && others.nth(LOSSES_COVERED).is_none()
            });
            writes.extend((0..rests.len()).filter(|&number| rests[number] && self.writer_had_revoked(number, revoked)));
        }
        writes
    }

    fn whole_holders(&self, group: &Group, number: WriteNo) -> impl Iterator<Item = DeviceId> {
        self.copies.whole_holders(number).filter(|holder| group.members.contains(holder))
    }

    /// The group has the write, and all that it depends on.
    fn is_due(&self, group: &Group, number: WriteNo) -> bool {
        let carriers =
            self.carriers(number).filter(|(carrier, hold)| hold.is_whole() && group.members.contains(carrier));
        let mut holders = self.whole_holders(group, number).chain(carriers.map(|(carrier, _)| carrier));
        !self.pasts.stranded[number] && !group.cut_off[number] && holders.next().is_some()
    }

    fn homes_due(&self, group: &Group) -> usize {
        let reachable = self.sheltered_camps(group.shelters.iter().copied());
        self.homes_needed().saturating_sub(group.absent_shelters).max(1).min(reachable)
    }

    /// Shelters that share a camp count separately here, so that a fleet with few camps still owes three.
    fn whole_copies_due(&self, group: &Group) -> usize {
        let in_fleet = self.shelters.iter().filter(|it| self.is_home(**it) && !self.is_ruled_out(**it)).count();
        let in_group = group.shelters.iter().filter(|it| self.is_home(**it)).count();
        let due = in_fleet.min(3).saturating_sub(group.absent_shelters).min(in_group);
        due.max(self.homes_due(group))
    }

    fn check_copies(&self, group: &Group, number: WriteNo, unmarkable: bool, verdict: &mut Verdict) {
        let (entry, holders) = (&self.ledger.entries[number], || self.whole_holders(group, number));
        let is_relied_on =
            |holder: &DeviceId| !group.members.contains(holder) && !self.knows_is_lost(group.shelters[0], *holder);
        let copies = holders().chain(self.copies.counted(number).filter(is_relied_on)).take(3).count();
        let elsewhere = self.sheltered_camps(self.copies.counted(number));
        let is_able = |member: &&DeviceId| self.has_room(**member) || self.copies.hold(number, **member).is_whole();
        let able = group.members.iter().filter(is_able).take(3).count();
        let homes = self.sheltered_camps(holders());
        // With all its homes out of reach, a write may be here only on the device that wrote it.
        let homed = homes >= self.homes_due(group) || (group.absent_shelters >= self.homes_needed() && elsewhere > 0);
        verdict.expect(Clause::Remade, homed && copies >= able, || {
            self.tell_travels(
                number,
                entry.device,
                format!("wrote it, and in the end only {} hold it", self.names(holders())),
            )
        });

        if entry.write.asked.is_some()
            && group.members.contains(&entry.device)
            && !self.lost_disk_since(number)
            && able >= 3
            && !unmarkable
        {
            let due = if group.absent_shelters == 0 { Stage::Lasting } else { Stage::Custodied };
            let stage = self.holders.stages[number];
            verdict.expect(Clause::Running, stage >= due, || {
                self.tell_travels(number, entry.device, format!("still calls it {stage:?}"))
            });
        }
    }

    fn check_record(&self, group: &Group, id: RecordId, answers: &BTreeMap<DeviceId, Answer>, verdict: &mut Verdict) {
        let Some(record) = self.ledger.records.get(&id) else { return };
        let at_shelters: Vec<_> =
            group.shelters.iter().filter_map(|shelter| Some((*shelter, answers.get(shelter)?))).collect();
        for number in record.writes.iter().copied().filter(|number| self.is_due(group, *number)) {
            let slot = self.ledger.entries[number].slot;
            let lacks = |answer: &Answer| {
                answer.as_ref().is_none_or(|(_, bounds)| bounds.as_ref().is_some_and(|b| !b.perhaps[slot]))
            };
            let behind = at_shelters.iter().find(|(_, answer)| lacks(answer)).map(|&(shelter, _)| shelter);
            verdict.expect(Clause::Arrives, behind.is_none(), || {
                self.tell_travels(number, behind.unwrap_or_default(), "does not show it in the end")
            });
        }

        let views = || {
            answers
                .iter()
                .filter(|(device, _)| group.members.contains(device))
                .filter_map(|(device, answer)| Some((*device, answer.as_ref()?)))
        };
        let Some((shelter, (reference, at_shelter))) = views().find(|(device, _)| self.is_shelter(*device)) else {
            return;
        };
        let has_stranded = |bounds: &Option<Bounds>| {
            self.ledger.entries_of(record).any(|(number, entry)| {
                self.pasts.stranded[number] && bounds.as_ref().is_none_or(|b| b.perhaps[entry.slot])
            })
        };
        for (device, (view, bounds)) in views().filter(|(device, _)| *device != shelter) {
            // A device must go on showing what it has shown or written, even if that can never be shown anywhere else.
            // It must still have all that the shelter has.
            let has_the_rest = bounds.as_ref().zip(at_shelter.as_ref()).is_none_or(|(ours, theirs)| {
                self.ledger.entries_of(record).all(|(_, entry)| ours.perhaps[entry.slot] || !theirs.surely[entry.slot])
            });
            let excused = !self.is_shelter(device) && has_stranded(bounds) && has_the_rest;
            verdict.expect(Clause::Identical, excused || are_alike(reference, view), || {
                let mut story = self.tell_fates(device, Duration::ZERO);
                story.push(self.tell_view(self.now, shelter, reference, " in the end"));
                story.push(self.tell_view(self.now, device, view, " in the end, which differs"));
                story
            });
        }

        if self.ledger.by_id.contains_key(&id)
            && record.writes.iter().all(|number| self.is_due(group, *number))
            && group.absent_shelters < self.homes_needed()
            && !self.erasures.is_called_erased(&group.shelters, id)
        {
            let is_whole = |view: &View| view.extent == Extent::Whole && view.copy_of.is_none();
            let whole = || {
                views()
                    .filter(|(device, (view, _))| self.is_shelter(*device) && is_whole(view))
                    .map(|(device, _)| device)
            };
            for (shelter, answer) in at_shelters.iter().copied().filter(|&(shelter, _)| self.is_owed_whole(shelter, id))
            {
                verdict.expect(Clause::Running, answer.as_ref().is_some_and(|(view, _)| is_whole(view)), || {
                    let mut story: Vec<_> = record.writes.iter().map(|number| self.tell_write(*number)).collect();
                    story.push(self.line(
                        self.standing(shelter).fetched[&id],
                        shelter,
                        "sends for it, and it never comes",
                    ));
                    story
                });
            }
            verdict.expect(Clause::WholeAtThree, whole().count() >= self.whole_copies_due(group), || {
                let mut story: Vec<_> = record.writes.iter().map(|number| self.tell_write(*number)).collect();
                story.push(format!("in the end {id} reads as whole only at {}", self.names(whole())));
                story
            });
        }
    }
}

/// The same version, and the same values but for those that either still awaits.
fn are_alike(a: &View, b: &View) -> bool {
    let values = |view: &View, other: &View| -> Vec<_> {
        view.fields.iter().filter(|(field, _)| !other.pending.contains(field)).cloned().collect()
    };
    a.version == b.version && values(a, b) == values(b, a)
}

//! What devices show: that it is a real version, and never behind their past.

use std::time::Duration;

use floodline_api::{DeviceId, RecordId, Scope};

use super::Judge;
use super::ledger::{Chronicle, WriteNo};
use super::sights::Sight;
use super::versions::Bounds;
use crate::history::{Extent, OwnWrite, Search, View, index};
use crate::{Clause, Verdict};

/// Following a link from one record to another takes no longer than this.
const ONE_CLICK: Duration = Duration::from_secs(10);
/// A handheld keeps a record that it has read for at least this long, and until it has shown this many more.
const LOAN: (Duration, usize) = (Duration::from_secs(12 * 3600), 32);
/// However long ago it read one, it can read its own edit of it, unless it has shown as many more as `Lease` says. Within
/// that time, and while no disk has been lost, it may have shown this many.
const MORE_FOR_AN_EDIT: usize = 512;
/// A smaller disk than this is held to that only while those records fit in this part of it.
const ROOMY_BYTES: u64 = 32 << 20;
const LOANS_SHARE: u64 = 64;

impl<'h> Judge<'h> {
    pub(super) fn read(&mut self, device: DeviceId, record: RecordId, view: &'h View, verdict: &mut Verdict) {
        let complete = view.kind.is_some() && view.pending.is_empty() && !view.outdated;
        let honest = view.record == record && (view.extent == Extent::Whole) == complete;
        let complaint =
            || format!(" when asked for {record}, with kind {:?} and {:?} pending", view.kind, view.pending);
        verdict.expect(Clause::Availability, honest, || vec![self.tell_view(self.now, device, view, complaint())]);
        if self.expected_subject(device, record).is_some() {
            verdict.held(Clause::About);
        }
        let bounds = self.shown(device, view, verdict);
        if let Some(closing) = &mut self.closing {
            closing.answer(record, device, Some((view, bounds)));
        }
    }

    pub(super) fn unavailable(
        &mut self,
        device: DeviceId,
        record: RecordId,
        own_writes: &[OwnWrite],
        verdict: &mut Verdict,
    ) {
        let ending = |judge: &Self| judge.line(judge.now, device, format!("says that {record} is unavailable here"));
        if let Some(&own) = self.standing(device).keeps.get(&record)
            && !(self.may_await_a_copy(device, record) && self.lists_all_own_writes(device, record, own_writes))
        {
            verdict.broken(Clause::OwnWrites, || self.tell_past(device, own, ending(self)));
        }
        // A repaired device that went on with its session thereby claimed to have a copy that includes these writes.
        let unproven = self.standing(device).unproven.iter().map(|&(number, _)| number);
        for number in unproven.filter(|&number| self.ledger.entries[number].write.record == record) {
            verdict.broken(Clause::OwnWrites, || vec![self.tell_write(number), ending(self)]);
        }
        own_writes.iter().for_each(|listed| self.check_listed(device, record, listed, verdict));
        if let Some((at, view)) = self.expected_subject(device, record) {
            verdict.broken(Clause::About, || {
                vec![self.tell_view(at, device, view, format!(", about {record}")), ending(self)]
            });
        }
        // A handheld may let go of what it has seen. A shelter has every summary in its past.
        let mut writes = self.ledger.records.get(&record).into_iter().flat_map(|record| &record.writes);
        match writes.find(|number| self.is_shelter(device) && self.is_owed(device, **number)) {
            Some(&known) => verdict.broken(Clause::Availability, || self.tell_past(device, known, ending(self))),
            None => verdict.held(Clause::Availability),
        }
        if let Some(sight) = self.sights.last(device, record).filter(|sight| self.is_on_loan(sight)) {
            verdict
                .broken(Clause::Availability, || vec![self.tell_view(sight.at, device, sight.view, ""), ending(self)]);
        }
        self.sights.withdraw(device, record);
        if let Some(closing) = &mut self.closing {
            closing.answer(record, device, None);
        }
    }

    fn expected_subject(&self, device: DeviceId, record: RecordId) -> Option<(Duration, &'h View)> {
        let subject = self.sights.screens[index(device)].subjects.get(&record).copied();
        let is_on_loan = |view: &View| self.sights.last(device, view.record).is_some_and(|it| self.is_on_loan(it));
        // Any other copy of a neighbour's goes when the neighbour does.
        subject.filter(|(at, view)| self.now - *at <= ONE_CLICK && (self.last_upset < *at || is_on_loan(view)))
    }

    /// Whether its device must still have that record, whatever has become of its neighbours.
    pub(super) fn is_on_loan(&self, sight: &Sight) -> bool {
        let is_recent = self.now - sight.at <= LOAN.0 && self.views_since(sight) <= LOAN.1;
        is_recent && !sight.withdrawn && self.could_keep(sight)
    }

    /// Whether its device must be able to show that record once it has edited it.
    pub(super) fn is_kept_for_an_edit(&self, sight: &Sight) -> bool {
        let is_calm = self.now - sight.at <= LOAN.0 && self.losses.is_empty();
        self.views_since(sight) <= if is_calm { MORE_FOR_AN_EDIT } else { LOAN.1 } && self.could_keep(sight)
    }

    fn views_since(&self, sight: &Sight) -> usize {
        self.sights.screens[index(sight.device)].views - sight.serial
    }

    fn could_keep(&self, sight: &Sight) -> bool {
        let capacity = self.history.device(sight.device).capacity_bytes;
        let bytes_since = self.sights.screens[index(sight.device)].bytes - sight.bytes_before;
        let fit = self.history.one_record_in == 1 && bytes_since <= capacity / LOANS_SHARE;
        !sight.released
            && sight.view.extent != Extent::Summary
            && self.standing(sight.device).disk_lost_at.is_none_or(|lost| lost < sight.at)
            && self.has_room(sight.device)
            && (capacity >= ROOMY_BYTES || fit)
    }

    pub(super) fn searched(&mut self, device: DeviceId, search: &'h Search, verdict: &mut Verdict) {
        let namesakes = self.ledger.by_name.get(&search.name).into_iter().flatten().filter(|_| !search.cut_short);
        for &(number, field) in namesakes {
            let entry = &self.ledger.entries[number];
            let (id, record) = (entry.write.record, &self.ledger.records[&entry.write.record]);
            let own = entry.device == device && self.must_keep(number);
            let replaced = record.fields[field].iter().any(|touch| {
                touch.slot == entry.slot && touch.replaced_by.iter().any(|by| self.is_made(record.writes[*by]))
            });
            if (own || search.scope == Scope::AllArrived)
                && self.is_owed(device, number)
                && !replaced
                && !record.uncertain
                && !self.may_hide(device, id)
            {
                let listed = search.leads.iter().any(|&(lead, _)| lead == id)
                    || search.views.iter().any(|view| view.record == id);
                let words = || format!("searches {:?} for the name in {field}, and does not list {id}", search.scope);
                verdict.expect(Clause::Coverage, listed, || {
                    self.tell_past(device, number, self.line(self.now, device, words()))
                });
            }
        }
        for view in &search.views {
            self.shown(device, view, verdict);
        }
        for &(record, name) in &search.leads {
            self.showed_name(device, record, name);
        }
    }

    /// A bare name shows the update that wrote it. If several did, only an update that they all imply is sure to be shown.
    fn showed_name(&mut self, device: DeviceId, record: RecordId, name: u64) {
        let ledger = self.ledger;
        let namesakes = ledger.by_name.get(&name).into_iter().flatten().map(|&(number, _)| number);
        let mut sources = namesakes.filter(|&it| ledger.entries[it].write.record == record && self.is_made(it));
        if let Some(first) = sources.next()
            && sources.all(|later| ledger.entries[later].writer == ledger.entries[first].writer)
            && !ledger.records[&record].uncertain
            && ledger.by_id.contains_key(&record)
        {
            self.pasts.learn(ledger, device, first, self.now);
        }
    }

    /// Judges any view, whether of a read, a search or a list, and adds it to the device's past.
    pub(super) fn shown(&mut self, device: DeviceId, view: &'h View, verdict: &mut Verdict) -> Option<Bounds> {
        let ledger = self.ledger;
        self.resume(device, verdict);
        let record = match ledger.records.get(&view.record) {
            Some(record) if !record.uncertain && view.copy_of != Some(DeviceId::default()) => record,
            other => {
                let excused = other.is_some_and(|record| record.uncertain);
                verdict.expect(Clause::Version, excused, || {
                    vec![self.tell_view(self.now, device, view, ", which does not exist")]
                });
                return None;
            }
        };
        self.check_count_has_not_fallen(device, view, verdict);
        let bounds = self.resolve(device, record, view, verdict)?;
        let news: Vec<_> = {
            let is_in_past = self.pasts.of(device);
            (0..record.authors.len()).filter(|&slot| bounds.surely[slot] && !is_in_past(record.authors[slot])).collect()
        };
        for slot in news.into_iter().rev() {
            self.pasts.learn(ledger, device, record.writes[slot], self.now);
            let writer = record.authors[slot].device;
            for &earlier in self.repairs.past_of(writer, record.writes[slot]).iter().filter(|_| writer != device) {
                self.pasts.learn(ledger, device, earlier, self.now);
            }
        }
        self.versions.heard(ledger, view.copy_of.unwrap_or(device), &bounds);
        self.check_past_is_included(device, record, view, &bounds, verdict);
        self.check_values(device, record, view, &bounds, verdict);
        self.check_age(device, record, view, &bounds, verdict);

        self.check_outdated(device, record, view, &bounds, verdict);
        self.note_spared(device, view, &bounds);
        self.check_is_a_copy(device, record, view, &bounds, verdict);
        // A writer must show its own record, even if it had already let go of the subject when it wrote. A copy of that
        // is due like one of a record that it has edited.
        let is_excused = |create: WriteNo| {
            ledger.entries[create].device == device
                && view.copy_of.is_none()
                && !self.origins[create].had_subject
                && view.about.is_none_or(|subject| !self.is_copy_overdue(device, subject, ledger.entries[create].at))
        };
        let owes_subject = ledger
            .by_id
            .get(&view.record)
            .is_some_and(|&create| self.origins[create].knew_subject && !is_excused(create));
        let screen = &mut self.sights.screens[index(device)];
        screen.creates.extend(view.kind.map(|_| view.record));
        if owes_subject {
            screen.subjects.extend(view.about.map(|subject| (subject, (self.now, view))));
        }
        let sight = Sight {
            device,
            at: self.now,
            view,
            bounds: bounds.clone(),
            serial: screen.views,
            bytes_before: screen.bytes,
            withdrawn: false,
            released: false,
        };
        screen.last.insert(view.record, sight);
        screen.views += 1;
        screen.bytes += ledger.bytes_with_subjects(view.record);
        Some(bounds)
    }

    /// The writes that a device's client made, and that are on no disk now that it has lost its own.
    pub(super) fn vanished_with(&self, device: DeviceId) -> Vec<WriteNo> {
        let has_vanished = |&number: &WriteNo| {
            let entry = &self.ledger.entries[number];
            entry.device == device
                && entry.write.asked.is_some()
                && self.copies.summary_holders(number).next().is_none()
        };
        // Between two censuses, a copy may have been made unseen.
        self.standing(device)
            .forgotten
            .iter()
            .copied()
            .filter(|_| self.history.every_commit)
            .filter(has_vanished)
            .collect()
    }

    /// The device answers a client. If it has lost its disk, it thereby claims to have caught up with the token.
    pub(super) fn resume(&mut self, device: DeviceId, verdict: &mut Verdict) {
        let standing = self.standing_mut(device);
        standing.amnesiac = false;
        for number in std::mem::take(&mut standing.vanished) {
            let is_behind = self.is_owed(device, number) && self.copies.summary_holders(number).next().is_none();
            let story = || self.tell_travels(number, device, "answers in the same session, though no disk has that");
            if is_behind && self.standing(device).is_salvaged {
                let story = story();
                self.standing_mut(device).unproven.push((number, story));
            } else {
                verdict.expect(Clause::OwnWrites, !is_behind, story);
            }
        }
    }

    /// Damage may spare a device's own copy of a record, which does not count as holding the writes in it. The device was
    /// right to answer only if it goes on to show each such write from its own disk.
    fn note_spared(&mut self, device: DeviceId, view: &View, bounds: &Bounds) {
        let entries = &self.ledger.entries;
        let is_shown =
            |number: WriteNo| entries[number].write.record == view.record && bounds.surely[entries[number].slot];
        self.standing_mut(device).unproven.retain(|&(number, _)| view.copy_of.is_some() || !is_shown(number));
    }

    pub(super) fn check_unproven(&self, verdict: &mut Verdict) {
        for (_, story) in self.devices.iter().flat_map(|standing| &standing.unproven) {
            verdict.broken(Clause::OwnWrites, || story.clone());
        }
    }

    fn check_count_has_not_fallen(&self, device: DeviceId, view: &View, verdict: &mut Verdict) {
        let Some(last) = self.sights.last(device, view.record) else { return };
        let onward = view.version == last.view.version || view.version.updates > last.view.version.updates;
        verdict.expect(Clause::NeverBackward, onward, || {
            let mut story = vec![self.tell_view(last.at, device, last.view, "")];
            story.extend(self.tell_fates(device, last.at));
            story.push(self.tell_view(self.now, device, view, ", which is not that version or a later one"));
            story
        });
    }

    fn check_past_is_included(
        &self,
        device: DeviceId,
        record: &Chronicle,
        view: &View,
        bounds: &Bounds,
        verdict: &mut Verdict,
    ) {
        let is_in_past = self.pasts.of(device);
        let last = self.sights.last(device, view.record);
        let mut owed = [(Clause::OwnWrites, None), (Clause::NeverBackward, None), (Clause::Dependencies, None)];
        // A `carry-on` among the closing requests leaves the memory in force, but for the updates that no disk has.
        let is_given_up =
            |number| self.standing(device).was_told_to_carry_on && self.copies.summary_holders(number).next().is_none();
        let is_remembered = |slot: usize| {
            self.repairs.remembered_by(device).contains(&record.writes[slot]) && !is_given_up(record.writes[slot])
        };
        for (slot, author) in
            record.authors.iter().enumerate().filter(|&(slot, it)| is_in_past(*it) || is_remembered(slot))
        {
            let kind = match last {
                _ if author.device == device => 0,
                Some(last) if last.bounds.surely[slot] => 1,
                _ => 2,
            };
            let missing: &mut Option<WriteNo> = owed[kind].1.get_or_insert(None);
            *missing = missing.or((!bounds.perhaps[slot]).then(|| record.writes[slot]));
        }
        for (clause, missing) in owed {
            match missing {
                None => {}
                Some(None) => verdict.held(clause),
                Some(Some(number)) => verdict.broken(clause, || {
                    let complaint = format!(", without {}", self.ledger.entries[number].write.id);
                    self.tell_past(device, number, self.tell_view(self.now, device, view, complaint))
                }),
            }
        }
    }

    pub(super) fn is_made(&self, number: WriteNo) -> bool {
        self.ledger.entries[number].asked <= self.now
    }

    /// It is in the device's past, so the device may not show its record without it.
    pub(super) fn is_owed(&self, device: DeviceId, number: WriteNo) -> bool {
        self.pasts.includes(device, &self.ledger.entries[number])
    }
}

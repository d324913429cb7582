//! Reads, searches and lists: a hub's answer, if there is one, together with what this device has itself.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{
    Age, ChangedRecords, Coverage, Edit, Follow, Found, Hit, List, Listing, MAX_RESULTS, OWN_STEP, OwnWrite, Reading,
    RecordView, Refusal, Scope, Search,
};
use floodline_disk::Disk;
use floodline_names::{Likeness, Mention, NameList};
use floodline_record::{Action, Body, Change, DeviceId, Digest, Record, RecordId, Update, UpdateId, is_note};

use super::feed::{Cursor, Page};
use super::news::Latest;
use super::{pending, values, view};
use crate::Replica;
use crate::bodies::BodyReader;
use crate::client::counts::Counts;
use crate::index::{Match, headline, is_listed};
use crate::link::LOCAL;
use crate::link::message::Answer;
use crate::member::{Cache, Outbox, Pinning, blind_edits, list, replaced_bodies};
use crate::storage::rows::fingerprint;

/// How many updates a page of the feed covers, unless its follower says.
const USUAL_CHANGES: u32 = 500;

pub(super) fn for_the_hub(search: &Search) -> Search {
    Search { skip: search.skip % OWN_STEP, ..search.clone() }
}

/// Whether a record has neither its create nor any other device's update.
fn has_only_edits_by(record: &Record, device: DeviceId) -> bool {
    let are_all_own = |edits: &[UpdateId]| edits.iter().all(|edit| edit.writer.device == device);
    record.origin.is_none() && record.last_edits().is_some_and(are_all_own)
}

/// The changes that an update made. Without its body, the long values are left out.
fn edit_in(update: &Update, body: Option<Body>) -> Edit {
    let (mut edit, mut long_values) = (Edit::default(), body.into_iter().flat_map(|body| body.0));
    for Change { field, action, .. } in &update.changes {
        let value = match action {
            Action::Set(json) => Some(json.parse()),
            Action::SetLong(_) => long_values.next().map(|json| json.parse()),
            Action::Unset | Action::Add(_) => None,
        };
        match action {
            _ if is_note(field) || floodline_record::is_device_note(field) => {}
            Action::Set(_) | Action::SetLong(_) => edit.set.extend(value.map(|value| (field.to_string(), value))),
            Action::Unset => edit.unset.push(field.to_string()),
            Action::Add(amount) => _ = edit.add.insert(field.to_string(), *amount),
        }
    }
    edit
}

/// A copy that has stopped following the log may have others' edits from before then.
fn own_part(me: DeviceId, copy: Option<Record>) -> Option<Record> {
    let mut record = copy.filter(|copy| copy.version.updates > 0)?;
    let is_own = |update: &UpdateId| update.writer.device == me;
    let has_only_own_amounts = record.last_edits().is_some_and(|edits| edits.iter().all(is_own));
    record.fields.retain(|_, field| {
        field.values.retain(|value| is_own(&value.by));
        !field.values.is_empty() || (has_only_own_amounts && field.added != 0)
    });
    Some(record)
}

/// The records that this device must add to an answer: those with writes that the hub does not have
/// yet, and, if the hub does not have every record, all that it keeps.
fn own_records<'a>(cache: &'a Cache, outbox: &'a Outbox, scope: Scope) -> impl Iterator<Item = RecordId> {
    let kept = cache.with_leases().filter(move |_| scope != Scope::AllArrived);
    outbox.ids_beyond().filter_map(|id| Some(outbox.get(id)?.record)).chain(kept)
}

pub(super) fn own_body(
    bodies: BodyReader,
    disk: &dyn Disk,
    outbox: &Outbox,
    record: RecordId,
    by: UpdateId,
    digest: Digest,
) -> Option<Body> {
    Cache::body(disk, record, by).or_else(|| bodies.get(by, digest)).or_else(|| outbox.body(disk, by))
}

impl Replica {
    /// The neighbour whose answers this device shows.
    fn source(&self) -> Option<String> {
        let hub = self.links.upstream.filter(|&hub| hub != LOCAL && self.has_cache())?;
        self.links.peer(hub).map(|peer| self.membership.name(peer.device))
    }

    /// The record to show, given the hub's copy, and whose it is.
    fn choose(&self, id: RecordId, theirs: Option<Record>) -> Option<(Record, Option<String>)> {
        self.newest_copy(id, theirs)
            .filter(|_| !self.local().lacks_salvaged_write(id) && !self.withholding().may_be_rolled_back(id))
    }

    /// A handheld or a vehicle never shows its own edits alone as a version: its past may include the rest of the record.
    fn newest_copy(&self, id: RecordId, theirs: Option<Record>) -> Option<(Record, Option<String>)> {
        if !self.has_cache() {
            return Some((
                theirs.map_or_else(
                    || self.local().own_copy(id),
                    |theirs| self.local().with_own_writes(id, Some(theirs)),
                )?,
                None,
            ));
        }
        let copy = match (theirs, self.cache.pinning(id)) {
            (_, Some(Pinning::Exact | Pinning::Unconfirmed)) => (self.local().own_copy(id)?, None),
            (Some(theirs), _) => (self.local().with_own_writes(id, Some(theirs))?, self.source()),
            (None, Some(Pinning::Lent)) if self.cache.has_lease_of(&self.cx, id) => (self.local().own_copy(id)?, None),
            (None, _) => return None,
        };
        Some(copy).filter(|(record, _)| !has_only_edits_by(record, self.me.device))
    }

    /// `recovering` is for a session that wrote on a lost disk, and must not be shown its own values as pending.
    pub(super) fn read(&mut self, id: RecordId, answer: Answer, recovering: bool) -> Result<Reading, Refusal> {
        let is_too_large = matches!(answer, Answer::TooLargeToFetch);
        let (theirs, mut bodies) = match answer {
            Answer::Copy { record, bodies, .. } => (record.map(|(_, record)| record), bodies),
            _ => (None, BTreeMap::new()),
        };

        self.take_back_if_own(id);
        let copy = self.newest_copy(id, theirs);
        // A shelter lets go of nothing, so a record that it lacks after a repair may be one that it had shown.
        let may_have_shown = copy.is_some() || !self.has_cache();
        if self.local().lacks_salvaged_write(id) || (may_have_shown && self.withholding().may_be_rolled_back(id)) {
            return Err(Refusal::CatchingUp);
        }
        let Some((record, copy_of)) = copy else {
            if is_too_large {
                return Err(Refusal::TooLarge("that record is too large to be sent here: read it at a shelter".into()));
            }
            // As to a record that a lost disk wrote or may have shown, the device may still be behind its clients.
            let has_edits = || self.local().own_copy(id).is_some_and(|copy| copy.version.updates > 0);
            let awaits_copy = self.history.awaits_copy(&*self.cx.disk, &self.cache, id, self.cx.now);
            let is_being_taken_back = self.recovery.awaits(id) && self.recovery.is_under_way(self.cx.now);
            return match awaits_copy && (is_being_taken_back || has_edits()) {
                true => Err(Refusal::CatchingUp),
                false => {
                    Ok(Reading::UnavailableHere { own_edits: self.own_edits(id), own_writes: self.own_writes(id) })
                }
            };
        };
        let needed = record.bodies();
        bodies.retain(|id, body| needed.get(id).is_some_and(|digest| digest.allows(*id, body)));
        if self.cache.keeps(id) && self.has_room_to_spare() {
            bodies.iter().for_each(|(&by, body)| Cache::put_body(&mut *self.cx.disk, id, by, body));
        }
        for (by, digest) in needed {
            if !bodies.contains_key(&by) {
                bodies.extend(
                    own_body(self.bodies(), &*self.cx.disk, &self.outbox, id, by, digest).map(|body| (by, body)),
                );
            }
        }
        if self.has_room_to_spare() && !self.is_read_only {
            self.cache.keep_shown_text(&mut *self.cx.disk, id, &bodies);
        }
        let is_own_and_missing = |by: &UpdateId| by.writer.device == self.me.device && !bodies.contains_key(by);
        if recovering
            && self.recovery.is_worth_waiting_for(id, self.cx.now)
            && record.bodies().keys().any(is_own_and_missing)
        {
            return Err(Refusal::CatchingUp);
        }
        self.recorder().note_version(id, &record);
        if self.cache.keeps(id) {
            replaced_bodies::let_go(&mut *self.cx.disk, id, &record);
        }
        let mut view = self.view(
            &self.clients.news.latest(&self.presenter(), self.districts.own()),
            id,
            &record,
            &bodies,
            copy_of,
        );
        view.pending_values =
            pending::pending_values(&self.membership, &self.outdated, self.me.device, id, &record, &bodies);
        Ok(Reading::of(view))
    }

    /// This device's edits to a record of which it has no copy, merged into one.
    fn own_edits(&mut self, id: RecordId) -> Option<Edit> {
        let mut record = self.cache.get(&*self.cx.disk, id).filter(|_| self.cache.owns(id))?;
        // Salvaged writes are listed too, but later writes must not come to depend on them.
        let salvaged = self.outbox.salvaged_to(id).filter(|&write| self.stranded().stand_in_for(write).is_none());
        for number in salvaged.filter_map(|write| Some(self.outbox.get(write)?.number)).collect::<BTreeSet<_>>() {
            Pinning::Blind.apply(&mut record, &Outbox::row(&*self.cx.disk, number)?.write.update);
        }
        let record = own_part(self.me.device, self.local().with_own_writes(id, Some(record)))?;
        let bodies = record.bodies().into_iter().filter_map(|(by, digest)| {
            Some((by, own_body(self.bodies(), &*self.cx.disk, &self.outbox, id, by, digest)?))
        });
        let edits = values::as_edit(&self.membership, &record, &bodies.collect());
        if let Some(shown) = own_part(self.me.device, self.local().own_copy(id)) {
            self.recorder().note_version(id, &shown);
        }
        Some(edits)
    }

    /// The outbox has the edits that a repair has salvaged.
    fn own_writes(&self, id: RecordId) -> Vec<OwnWrite> {
        let disk = &*self.cx.disk;
        let unsettled = self.outbox.writes_to(id).filter_map(|update| Some((update, self.outbox.get(update)?.at)));
        let mut writes: Vec<_> = blind_edits::list(disk, id).into_iter().chain(unsettled).collect();
        writes.retain(|_| self.cache.pinning(id).is_some());
        writes.sort_by_key(|&(update, _)| (update.seq, update.writer));
        writes.dedup();
        let edit = |by| {
            let in_outbox = || Some(Outbox::row(disk, self.outbox.get(by)?.number)?.write.update);
            let update = blind_edits::summary(disk, id, by).or_else(in_outbox)?;
            Some(edit_in(
                &update,
                update.body.and_then(|digest| own_body(self.bodies(), &*self.cx.disk, &self.outbox, id, by, digest)),
            ))
        };
        let age = |at| Age {
            seconds: view::age_of(self.cx.wall, at),
            at: at.0,
            clock_suspect: view::is_misdated(self.cx.wall, &self.membership, at),
        };
        writes.into_iter().map(|(update, at)| OwnWrite { update, age: age(at), edit: edit(update) }).collect()
    }

    pub(super) fn search(&mut self, search: &Search, answer: Answer) -> Found {
        let asked = fingerprint(&for_the_hub(search));
        let (matches, scope, mut more, sent_out) = match answer {
            Answer::Matches { search: answered, matches, scope, more, sent_out } if answered == asked => {
                (matches, scope, more, sent_out)
            }
            // A hub that cannot yet answer its own cache can still send a search out.
            _ => {
                let is_hub = self.links.upstream == Some(LOCAL);
                (
                    Vec::new(),
                    Scope::OwnRecords,
                    false,
                    search.send_out && is_hub && self.fetch_requests.inquire_after_name(&mut self.cx, &search.name),
                )
            }
        };
        let mut newest = NameList::default();
        self.outbox.beyond().for_each(|update| list(&mut newest, update.record(), update.names()));
        let mut own = newest.search(&search.name);
        if scope != Scope::AllArrived {
            own.extend(self.cache.search(&*self.cx.disk, &search.name));
        }
        own.retain(|(_, likeness)| likeness.score >= search.min_score);
        own.sort_by(|a, b| b.1.score.total_cmp(&a.1.score));
        let theirs: BTreeSet<_> = matches.iter().map(|found| (found.record, &found.field, &found.name)).collect();
        let own = own.into_iter().zip(1..).skip((search.skip / OWN_STEP) as usize);
        let own = own.filter(|((own, _), _)| !theirs.contains(&(own.record, &own.field, &own.name)));
        let own = own.map(|((Mention { record, field, name }, likeness), count)| {
            (Match { record, field, name, likeness, copy: None, abridged: false, resume_at: 0 }, Some(count))
        });
        let mut merged: Vec<_> = own.collect();
        let mut unread: BTreeSet<_> = matches.iter().map(|found| found.resume_at).collect();
        let after_all = unread.last().copied().unwrap_or(search.skip % OWN_STEP);
        merged.extend(matches.into_iter().map(|found| (found, None)));
        // By a later page the cache has leases of the earlier pages' hits. If those pages have been forgotten, their
        // hits must not crowd out the hub's others.
        let (mut given, hub_has_more) = (self.clients.paging.given_before(search), more && !unread.is_empty());
        let is_put_off = |own: &Option<u32>| search.skip > 0 && given.is_empty() && own.is_some();
        merged.sort_by(|a, b| {
            is_put_off(&a.1).cmp(&is_put_off(&b.1)).then(b.0.likeness.score.total_cmp(&a.0.likeness.score))
        });

        let (mut hits, mut own_read) = (Vec::new(), search.skip / OWN_STEP);
        let (latest, mut shown) = (self.clients.news.latest(&self.presenter(), self.districts.own()), Vec::new());
        for (Match { record, field, name, likeness, copy, resume_at, .. }, own_count) in merged {
            let is_known = !self.has_cache() && search.known.has(record, &field, &name);
            let chosen = if is_known { None } else { self.choose(record, copy.clone()) };
            let is_current = match &chosen {
                _ if is_known => true,
                Some((copy, _)) => is_listed(copy, &field, &name, search.departed),
                None => !self.local().contradicts(record, &field, &name),
            };
            let hit = fingerprint(&(record, &field));
            let is_hit = is_current && !given.contains(&hit);
            // The hub's next match may be better than what is left of this device's own.
            if is_hit
                && (hits.len() == search.limit.clamp(1, MAX_RESULTS) as usize || (hub_has_more && unread.is_empty()))
            {
                more = true;
                break;
            }
            match own_count {
                Some(count) => own_read = count,
                None => _ = unread.remove(&resume_at),
            }
            if !is_hit {
                continue;
            }
            given.insert(hit);
            if chosen.is_none() && !is_known && !self.withholding().may_be_rolled_back(record) {
                // A bare name is shown too. The index of names does not say who wrote it, so with no copy that has
                // the name, only the whole view is sure to include that update.
                let mut copies = self.local().own_copy(record).into_iter().chain(copy);
                let source = copies.find(|copy| copy.names_in(&field).any(|held| held == name));
                let writers = source.as_ref().map(|copy| copy.fields[&*field].values.iter().map(|value| value.by));
                self.recorder().note_updates(writers);
                if source.is_none_or(|copy| copy.origin.is_some()) && !self.cache.owns(record) {
                    self.recorder().note_unkept(record);
                }
            }
            let summary = chosen.map(|(copy, of)| {
                let copy = headline(copy, &field);
                let summary = self.view(&latest, record, &copy, &BTreeMap::new(), of);
                shown.push((record, copy));
                summary
            });
            let Likeness { score, probability, is_likely: likely } = likeness;
            hits.push(Hit { record, field, name, score, probability, likely, summary });
        }
        self.recorder().note_versions(shown.iter().map(|(id, record)| (*id, record)));
        hits.sort_by(|a, b| b.score.total_cmp(&a.score));
        let at_hub = unread.first().map_or(after_all, |first| first.saturating_sub(1));
        let next = OWN_STEP.saturating_mul(own_read) | at_hub.min(OWN_STEP - 1);
        if more && next != search.skip && self.has_cache() {
            self.clients.paging.note(search, next, given);
        }
        if sent_out {
            self.sent_for.note_sent_out(&mut self.cx, self.is_read_only, &search.name);
        }
        Found { hits, more, next, sent_out, coverage: self.coverage(scope, self.source()) }
    }

    pub(super) fn list(&mut self, list: &List, answer: Answer) -> Result<Listing, Refusal> {
        let (theirs, mut next, scope) = match answer {
            Answer::Page { records, next, scope } => (records, next, scope),
            _ => (Vec::new(), None, Scope::OwnRecords),
        };
        let own = own_records(&self.cache, &self.outbox, scope)
            .filter(|&id| Some(id) > list.after && next.is_none_or(|next| id <= next));
        let mut theirs = BTreeMap::from_iter(theirs);
        let mut page = Vec::from_iter(own.chain(theirs.keys().copied()));
        page.sort_unstable();
        page.dedup();
        let is_of_another_kind =
            |id| self.local().own_copy(id).and_then(|it| it.origin).is_some_and(|it| it.kind != list.kind);
        let is_withheld = |id| {
            self.local().lacks_salvaged_write(id)
                || (self.withholding().may_be_rolled_back(id)
                    && self.newest_copy(id, theirs.get(&id).cloned()).is_some())
        };
        if page.iter().any(|&id| is_withheld(id) && !is_of_another_kind(id))
            || (scope == Scope::AllArrived && self.withholding().is_rolled_back())
        {
            // A list has no way to say that it has left a record out.
            return Err(Refusal::CatchingUp);
        }
        let mut copies = page.into_iter().filter_map(|id| {
            let (record, of) = self.choose(id, theirs.remove(&id))?;
            (record.origin?.kind == list.kind).then_some((id, record, of))
        });
        let listed: Vec<_> = copies.by_ref().take(list.limit.clamp(1, MAX_RESULTS) as usize).collect();
        if copies.next().is_some() {
            next = listed.last().map(|&(id, ..)| id);
        }
        self.recorder().note_versions(listed.iter().map(|(id, record, _)| (*id, record)));
        let latest = self.clients.news.latest(&self.presenter(), self.districts.own());
        let records =
            listed.into_iter().map(|(id, record, of)| self.view(&latest, id, &record, &BTreeMap::new(), of)).collect();
        Ok(Listing { records, next, coverage: self.coverage(scope, self.source()) })
    }

    pub(super) fn changes(&mut self, follow: &Follow) -> Result<ChangedRecords, Refusal> {
        if self.has_cache() {
            return Err(Refusal::NotAShelter);
        }
        let mut cursor = match &follow.cursor {
            Some(cursor) => Cursor::parse(cursor, &self.membership)?,
            None if follow.from_now => Cursor::after(self.log.vector().clone(), &self.membership),
            None => Cursor::after(Default::default(), &self.membership),
        };
        if self.withholding().is_rolled_back() {
            return Err(Refusal::CatchingUp);
        }
        let limit = follow.limit.unwrap_or(USUAL_CHANGES).clamp(1, MAX_RESULTS);
        let Page { records: ids, rewound } = cursor.turn_page(self.presenter(), limit)?;
        // The cursor must not pass a record that cannot be shown yet.
        let copies = ids.into_iter().map(|id| Some((id, self.choose(id, None)?.0)));
        let copies = Option::<Vec<_>>::from_iter(copies).ok_or(Refusal::CatchingUp)?;
        self.recorder().note_versions(copies.iter().map(|(id, record)| (*id, record)));
        let latest = self.clients.news.latest(&self.presenter(), self.districts.own());
        let records = copies.iter().map(|(id, copy)| self.view(&latest, *id, copy, &BTreeMap::new(), None)).collect();
        Ok(ChangedRecords {
            records,
            erased: Vec::new(),
            more: !cursor.is_at_end_of(&self.log),
            cursor: cursor.into_text(&self.membership),
            rewound,
        })
    }

    fn coverage(&self, scope: Scope, source: Option<String>) -> Coverage {
        let held_back = self
            .clients
            .held_back_at_hub
            .clone()
            .or_else(|| self.waiting.held_back(&self.log, &self.stand_ins, &self.membership));
        let scope =
            if scope == Scope::AllArrived && self.withholding().is_rolled_back() { Scope::Recent } else { scope };
        Coverage {
            scope,
            copy_of: source.filter(|_| scope != Scope::OwnRecords),
            held_back,
            news: self.clients.news.by_camp_or_district(&self.presenter(), self.districts.own()),
        }
    }

    /// The caller must have noted the version as shown.
    pub(super) fn view(
        &mut self,
        latest: &Latest,
        id: RecordId,
        record: &Record,
        bodies: &BTreeMap<UpdateId, Body>,
        copy_of: Option<String>,
    ) -> RecordView {
        if self.has_cache() {
            Counts::note_shown(&mut *self.cx.disk, id, record);
        }
        // It may have come to keep the record by an edit, without having shown it.
        if self.cache.keeps(id) && id.writer.device != self.me.device && !self.is_read_only {
            super::unread::note_shown(&mut *self.cx.disk, &self.history, id);
        }
        self.clients.shown_copies.note_texts(bodies);
        self.presenter().record(latest, id, record, bodies, copy_of)
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Reply, Request};
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use serde_json::json;

    use super::*;
    use crate::testbed::{Testbed, noise};

    #[test]
    fn a_shelter_gives_the_same_hits_and_reads_none_that_the_caller_knows() {
        use rand::{Rng, SeedableRng};
        let (mut bed, mut dice) = (Testbed::new(&[Shelter]), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let names = ["Ana Ruiz", "Anna Ruiz", "Ana Ruis", "Ana Maria Ruiz", "Bo Chen"];
        let mut name = || names[dice.gen_range(0..names.len())];
        for nth in 0..40 {
            let record = bed.create(0, json!({ "name": name(), "alias/1": name() }));
            if nth % 3 == 0 {
                bed.edit(0, record, json!({ "set": { "name": name() } }));
            }
        }
        let mut known = floodline_api::KnownHits::default();
        for (name, limit) in [5, 20, 100].into_iter().flat_map(|limit| names.map(|name| (name, limit))) {
            let mut ask = |known| {
                let search = Search { name: name.into(), limit, departed: true, known, ..Search::default() };
                let Reply::Found(found) = bed.ask(0, Request::Search(search)) else { panic!("those are not hits") };
                let listed = |it: &Hit| (it.record, it.field.clone(), it.name.clone(), it.score);
                (Vec::from_iter(found.hits.iter().map(listed)), found.more, found.hits)
            };
            let (plain, short) = (ask(Default::default()), ask(known.clone()));
            assert_eq!((plain.0, plain.1), (short.0, short.1));
            assert!(short.2.iter().all(|it| it.summary.is_none() == known.has(it.record, &it.field, &it.name)));
            short.2.iter().for_each(|hit| known.add(hit));
        }
    }

    #[test]
    fn a_device_with_no_copy_lists_each_of_its_edits_until_one_comes() {
        for role in [Handheld, Truck] {
            let mut bed = Testbed::new(&[Shelter, role]);
            let rice = bed.create(0, json!({"quantity": 100, "place": "Hall"}));
            let edits = [
                json!({"add": {"quantity": -5}, "set": {"place": "Mill"}}),
                json!({"add": {"quantity": -7}, "set": {"notes": noise(1, 3000)}, "unset": ["place"]}),
            ];
            let made = edits.map(|edit| (bed.edit(1, rice, edit.clone()).update, serde_json::from_value(edit).ok()));
            bed.restart(1, false);
            let Reply::Reading(Reading::UnavailableHere { own_writes, .. }) = bed.ask(1, Request::Read(rice)) else {
                panic!("a {role:?} shows its edits as a version")
            };
            assert_eq!(Vec::from_iter(own_writes.into_iter().map(|own| (own.update, own.edit))), made);

            bed.meet(1, 0);
            assert_eq!(bed.read(1, rice).unwrap().fields["quantity"][0].value, 88);
        }
    }
}

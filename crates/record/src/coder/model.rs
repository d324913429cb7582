//! Everything that has been learnt since a key frame, and the order in which an update's parts are coded.

use std::collections::BTreeMap;

use super::authors::Authors;
use super::channel::Channel;
use super::counters::{Context, Counters};
use super::forms::{Cut, Forms, Habit};
use super::history::{Changes, History};
use super::notes::Since;
use super::spelling::{SPELLER_BYTES, Speller};
use super::symbols::Symbols;
use super::tally::{Skew, Tally};
use super::values::Column;
use super::{Digests, MAX_KEY_FRAME_BYTES, MAX_MODEL_BYTES, Tag};
use crate::shape::{EDIT, cut_target, join_target};
use crate::{Action, DeviceId, Digest, MAX_PACKED, MAX_PACKED_WEIGHT, Malformed, RecordId, Target, Update};

const COUNTERS: usize = 1 << 13;

#[derive(Clone)]
pub(super) struct Model {
    counters: Counters,
    speller: Speller,
    /// The most memory that it may take by the end of the next batch, and how much of that is left.
    limit: usize,
    room: usize,
    tag: Tag,
    tables: Tables,
}

#[derive(Clone, Default)]
struct Tables {
    authors: Authors,
    forms: Forms,
    columns: Vec<Column>,
    records: Records,
    /// Each device's latest form, and the number of the last record that it edited.
    habits: BTreeMap<DeviceId, (Habit, Option<u32>)>,
}

/// The records that have a history, numbered from zero.
#[derive(Clone, Default)]
struct Records {
    numbers: BTreeMap<RecordId, u32>,
    histories: Vec<(RecordId, History)>,
    /// The records that have been edited, by the camp and the stem of the edit's first field.
    edited: BTreeMap<(u32, u32), Tally>,
}

impl Model {
    pub fn new(tag: Tag) -> Self {
        let (limit, room) = (MAX_KEY_FRAME_BYTES, MAX_KEY_FRAME_BYTES - SPELLER_BYTES - 4 * COUNTERS);
        Self { counters: Counters::new(COUNTERS), speller: Speller::new(), limit, room, tag, tables: Tables::default() }
    }

    pub fn tag(&self) -> Tag {
        self.tag
    }

    pub fn bytes(&self) -> usize {
        self.limit - self.room
    }

    /// Codes a batch. After an error the model is of no further use.
    pub fn code(
        &mut self,
        channel: &mut Channel,
        digests: Digests,
        given: Option<&[&Update]>,
    ) -> Result<Vec<Update>, Malformed> {
        let out =
            &mut Symbols { channel, counters: &mut self.counters, speller: &mut self.speller, room: &mut self.room };
        let (mut updates, mut weight) = (Vec::new(), 0);
        for index in 0..out.count(const { Context::named("updates") }, MAX_PACKED, given.map(<[_]>::len))? {
            let update = self.tables.update(out, self.tag, digests, given.map(|updates| &updates[index..]))?;
            weight += update.weight();
            // The encoder has made the update just as a decoder will, so it cannot write bytes that say something else.
            let is_exact = given.is_none_or(|given| update.is_copy_of(given[index]));
            if weight > MAX_PACKED_WEIGHT || !update.is_well_formed() || !is_exact {
                return Err(Malformed);
            }
            if given.is_none() {
                updates.push(update);
            }
        }
        (self.limit, self.room) = (MAX_MODEL_BYTES, MAX_MODEL_BYTES - self.bytes());
        Ok(updates)
    }
}

impl Tables {
    /// Codes the first of `ahead`.
    fn update(
        &mut self,
        out: &mut Symbols,
        tag: Tag,
        digests: Digests,
        ahead: Option<&[&Update]>,
    ) -> Result<Update, Malformed> {
        let given = ahead.map(|ahead| ahead[0]);
        let (id, at) = self.authors.code(out, ahead)?;
        let (habit, last_edited) = self.habits.entry(id.writer.device).or_default();

        let cuts = given.map(|update| update.changes.iter().map(Cut::new).collect::<Vec<_>>());
        let (target, named) = given.map(|update| cut_target(update.target)).unzip();
        let (target, templates) = self.forms.code(out, &mut self.columns, habit, target.zip(cuts.as_deref()))?;
        out.channel.report("form");

        let mut edited = None;
        let target = join_target(target, || {
            if target != EDIT {
                return self.authors.reference(out, const { Context::named("about") }, named.flatten());
            }
            let stem = templates.first().map_or(0, |&first| self.forms.template(first).stem_number);
            let number = self.records.code(out, &mut self.authors, stem, *last_edited, named.flatten())?;
            (edited, *last_edited) = (Some(number), Some(number));
            Ok(self.records.histories[number as usize].0)
        })?;
        out.channel.report("record");

        let record = if let Target::Edit(record) = target { record } else { id };
        let mut created = History::default();
        let history = edited.map_or(&mut created, |number| &mut self.records.histories[number as usize].1);
        let mut coder = Changes::new(history, &mut self.columns, &mut self.authors, tag, Since { at, by: id }, record);
        let (mut changes, mut bytes) = (Vec::with_capacity(templates.len()), 0);
        for (index, &number) in templates.iter().enumerate() {
            let change =
                coder.code(out, number, self.forms.template(number), cuts.as_ref().map(|cuts| &cuts[index]))?;
            bytes += change.text().len();
            if bytes > crate::update::MAX_SUMMARY_BYTES {
                return Err(Malformed);
            }
            changes.push(change);
        }
        let replaces = coder.replaces(out, given.map(|update| &*update.replaces))?;
        if !created.is_empty() {
            let number = self.records.number(out, id)?;
            self.records.histories[number as usize].1 = created;
        }

        let body = match digests {
            _ if !changes.iter().any(|change| matches!(change.action, Action::SetLong(_))) => None,
            Digests::Omitted => Some(Digest::OMITTED),
            Digests::Kept => Some(Digest(out.channel.raw(given.map(|it| it.body.unwrap_or(Digest::OMITTED).0))?)),
        };
        out.channel.report("digest");
        Ok(Update { id, at, target, changes, replaces, body })
    }
}

impl Records {
    fn number(&mut self, out: &mut Symbols, id: RecordId) -> Result<u32, Malformed> {
        let number = *self.numbers.entry(id).or_insert(self.histories.len() as u32);
        if number as usize == self.histories.len() {
            out.allocate(88)?;
            self.histories.push((id, History::default()));
        }
        Ok(number)
    }

    /// Codes which record an edit is to, and returns its number.
    fn code(
        &mut self,
        out: &mut Symbols,
        authors: &mut Authors,
        stem: u32,
        habit: Option<u32>,
        given: Option<RecordId>,
    ) -> Result<u32, Malformed> {
        let (key, context) = ((authors.camp(), stem), const { Context::named("record") });
        let wanted = given.map(|id| self.numbers.get(&id).copied());
        if let Some(tally) = self.edited.get_mut(&key)
            && let Some(number) = tally.code(out, context.with(stem), Skew::LongTail, habit, wanted)?
        {
            return Ok(number);
        }
        let id = authors.reference(out, const { Context::named("new record") }, given)?;
        let number = self.number(out, id)?;
        self.edited.entry(key).or_default().add(out, number)?;
        Ok(number)
    }
}

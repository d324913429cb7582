//! Codes an update's changes, and what it replaces, from what earlier updates did to the same record.

use super::Tag;
use super::authors::Authors;
use super::counters::Context;
use super::forms::{Cut, Hole, Template};
use super::notes::{Key, Keys, Note, Since};
use super::symbols::{Symbols, bit_length};
use super::values::Column;
use crate::merge::tag;
use crate::shape::{ABSORBS, parse_action};
use crate::template::{Filling, NUMBER, WORD};
use crate::update::MAX_REPLACED;
use crate::{Action, Change, MAX_FIELD_NAME_BYTES, MAX_FIELDS, MAX_WRITE_BYTES, Malformed, UpdateId, is_device_note};

/// Ends each of the texts in [`Field::texts`]. No well-formed update holds it.
const END: char = '\0';

/// The latest change to one field.
#[derive(Clone)]
struct Field {
    stem: u32,
    template: u32,
    /// Its key, and then what filled each hole of its value.
    texts: Box<str>,
    /// The last update that set or unset it. Its `seq` is zero if there has been none.
    by: UpdateId,
    /// The sum of its amounts, which the next value will absorb.
    added: i64,
    since: Since,
}

impl Field {
    fn key(&self) -> &str {
        self.texts.split(END).next().unwrap_or_default()
    }

    fn bytes(&self) -> usize {
        64 + self.texts.len()
    }
}

/// One record's fields that have been changed, with the latest last.
#[derive(Clone, Default)]
pub(super) struct History(Vec<Field>);

/// Codes one update's changes in turn, and then what it replaces.
pub(super) struct Changes<'a> {
    history: &'a mut History,
    columns: &'a mut [Column],
    authors: &'a mut Authors,
    tag: Tag,
    id: UpdateId,
    /// The update's own time and id.
    own: Since,
    record: UpdateId,
    /// The updates that last wrote the fields that this one rewrites.
    overwritten: Vec<UpdateId>,
    /// The template of a rewritten field that has no history, and so may hold a value from the record's create.
    unknown: Option<u32>,
    keys: Keys,
    /// The updates that its device notes name, and that the history did not predict.
    named: Vec<UpdateId>,
}

impl<'a> Changes<'a> {
    pub fn new(
        history: &'a mut History,
        columns: &'a mut [Column],
        authors: &'a mut Authors,
        tag: Tag,
        own: Since,
        record: UpdateId,
    ) -> Self {
        let (overwritten, unknown, keys, named) = Default::default();
        Self { history, columns, authors, tag, id: own.by, own, record, overwritten, unknown, keys, named }
    }

    /// `number` is the template's.
    pub fn code(
        &mut self,
        out: &mut Symbols,
        number: u32,
        template: &Template,
        given: Option<&Cut>,
    ) -> Result<Change, Malformed> {
        let is_echoing = self.tag == Tag::Current && template.key.is_some();
        let given_key = given.map(|cut| &cut.change.field[template.stem.len()..]);
        let echoed = if is_echoing { self.keys.code_echo(out, number, given_key)?.cloned() } else { None };
        let (old, mut texts) = match (&echoed, template.key) {
            (Some(echoed), Some(hole)) => {
                let rest = given_key.map(|key| Filling::Word(&key[echoed.text.len()..]));
                let rest = if hole.is_number { String::new() } else { self.filling(out, hole, rest)? };
                let key = [&*echoed.text, &rest].concat();
                (self.history.find(template.stem_number, &key).map(|index| self.history.remove(out, index)), key)
            }
            (_, hole) => match (self.take_field(out, number, template, given)?, hole) {
                (Some(old), _) => {
                    let key = old.key().to_owned();
                    (Some(old), key)
                }
                (None, Some(hole)) => (None, self.filling(out, hole, given.and_then(|cut| cut.key))?),
                (None, None) => (None, String::new()),
            },
        };
        out.channel.report("key");
        if texts.len() > MAX_FIELD_NAME_BYTES {
            return Err(Malformed);
        }
        let field: Box<str> = [&*template.stem, &texts].concat().into();
        let is_note = is_echoing && is_device_note(&field);
        let mut note = is_note.then(|| Note::new(echoed.as_ref().and_then(|key| key.since), self.own, self.record));
        if is_echoing && echoed.is_none() {
            let since = old.as_ref().map(|old| old.since);
            self.keys.push(Key { stem: template.stem_number, text: texts.clone(), since });
        }
        texts.push(END);
        let key_bytes = texts.len();
        let action = self.action(out, number, template, (old.as_ref(), note.as_mut()), &mut texts, given)?;
        if let Some((note, key)) = note.zip(echoed)
            && let Some(index) = self.history.find(key.stem, &key.text)
        {
            self.history.0[index].since = note.said;
        }

        let (mut by, mut added) = old.map_or((UpdateId::default(), 0), |old| (old.by, old.added));
        let (is_amount, mut absorbed) = (matches!(action, Action::Add(_)), 0);
        if template.action.ends_with(ABSORBS) {
            let (context, expected) = (const { Context::named("absorbed") }, if is_amount { tag(by) } else { added });
            absorbed = out.near(context.with(is_amount.into()), 0, expected, given.map(|cut| cut.change.absorbed))?;
            out.channel.report("absorbed");
        }
        if let Action::Add(amount) = action {
            added = added.wrapping_add(amount);
            texts.truncate(key_bytes);
        } else {
            match by.seq {
                _ if is_note => {}
                0 => self.unknown = Some(number),
                _ => self.overwritten.push(by),
            }
            (by, added) = (self.id, absorbed);
        }
        // A key that is removed seldom returns, and most records are never edited after their create.
        let is_worth_keeping = if template.key.is_some() { action != Action::Unset } else { self.id != self.record };
        // A note is replaced together with the value that it describes.
        if is_worth_keeping && !is_note {
            self.history.push(
                out,
                Field { stem: template.stem_number, template: number, texts: texts.into(), by, added, since: self.own },
            )?;
        }
        Ok(Change { field, action, absorbed })
    }

    /// Codes which of the record's known fields the change is to, if any, and takes that out of the history.
    fn take_field(
        &mut self,
        out: &mut Symbols,
        number: u32,
        template: &Template,
        given: Option<&Cut>,
    ) -> Result<Option<Field>, Malformed> {
        let fields = &self.history.0;
        let is_alike = |field: &Field| field.stem == template.stem_number;
        let alike = || (0..fields.len()).rev().filter(|&index| is_alike(&fields[index]));
        let (count, mut rank) = (alike().count(), 0);
        if count == 0 || self.id == self.record {
            return Ok(None);
        }
        if template.stem.ends_with('/') {
            let key = given.map(|cut| &cut.change.field[template.stem.len()..]);
            let wanted = key.map(|key| alike().position(|index| fields[index].key() == key));
            let size = bit_length((count * count) as u64);
            if out.flag(const { Context::named("new key") }.with(number).with(size), wanted.map(|it| it.is_none()))? {
                return Ok(None);
            }
            let (wanted, latest) = (wanted.flatten(), const { Context::named("latest key") });
            if count > 1 && !out.estimated(latest, 1, count as u32, wanted.map(|rank| rank == 0))? {
                rank = 1 + out.channel.uniform(count - 1, wanted.map(|rank| rank - 1))?;
            }
        }
        let index = alike().nth(rank).ok_or(Malformed)?;
        Ok(Some(self.history.remove(out, index)))
    }

    /// Codes what fills each hole, and appends it to `texts`. A value often changes in only one of its parts.
    fn action(
        &mut self,
        out: &mut Symbols,
        number: u32,
        template: &Template,
        (old, mut note): (Option<&Field>, Option<&mut Note>),
        texts: &mut String,
        given: Option<&Cut>,
    ) -> Result<Action, Malformed> {
        let old = old.filter(|old| old.template == number && template.holes.len() > 1);
        let mut old_texts = old.into_iter().flat_map(|old| old.texts.split_terminator(END).skip(1));
        let (mut pieces, mut action) = (template.action.split([NUMBER, WORD]), String::with_capacity(64));
        for (index, (&hole, piece)) in template.holes.iter().zip(&mut pieces).enumerate() {
            let given = given.map(|cut| cut.fillings[index]);
            let context = const { Context::named("unchanged") }.with(number).with(index as u32);
            let noted = note.as_mut().map(|note| note.code(out, self.authors, &mut self.named, hole.is_number, given));
            let text = match (noted.transpose()?.flatten(), old_texts.next()) {
                (Some(text), _) => text,
                (_, Some(old)) if out.flag(context, given.map(|filling| is_written(filling, old)))? => old.to_owned(),
                _ => self.filling(out, hole, given)?,
            };
            out.channel.report(&self.columns[hole.column as usize].label);
            let quote = if hole.is_number { "" } else { "\"" };
            action.extend([piece, quote, &text, quote]);
            texts.push_str(&text);
            texts.push(END);
            if action.len() > 2 * MAX_WRITE_BYTES {
                return Err(Malformed);
            }
        }
        action.extend(pieces);
        let parsed = parse_action(&action)?;
        // Text that the action does not keep would take time to make, and yet not count towards the batch's weight.
        let is_padded = action.len() > 32 && !matches!(parsed, Action::Set(_) | Action::SetLong(Some(_)));
        if is_padded || action.len() > action.trim_end_matches(ABSORBS).len() + 1 { Err(Malformed) } else { Ok(parsed) }
    }

    fn filling(&mut self, out: &mut Symbols, hole: Hole, given: Option<Filling>) -> Result<String, Malformed> {
        let column = &mut self.columns[hole.column as usize];
        let (number, text) = match given {
            Some(Filling::Number(number)) => (Some(number), None),
            Some(Filling::Word(text)) => (None, Some(text)),
            None => (None, None),
        };
        if hole.is_number {
            Ok(column.number(out, number)?.to_string())
        } else {
            column.text(out, self.authors.camp(), text)
        }
    }

    /// Codes which of the overwritten updates are replaced, and then any others. A list that is not in order is spelt out.
    pub fn replaces(mut self, out: &mut Symbols, given: Option<&[UpdateId]>) -> Result<Vec<UpdateId>, Malformed> {
        self.overwritten.sort_unstable();
        self.overwritten.dedup();
        let situation = self.unknown.map_or(self.overwritten.len().min(1) as u32, |template| template + 2);
        let (context, mut replaces) = (const { Context::named("replaces") }, Vec::new());
        let is_sorted = out.flag(context.with(0), given.map(|ids| ids.is_sorted_by(|a, b| a < b)))?;
        if is_sorted {
            self.named.sort_unstable();
            self.named.dedup();
            self.named.retain(|id| self.overwritten.binary_search(id).is_err());
            let is_listed = |id| self.overwritten.contains(id) || self.named.contains(id);
            let create =
                Some(self.record).filter(|id| self.unknown.is_some() && *id != self.id && !is_listed(&self.record));
            let named = self.named.iter().map(|&id| (id, context.with(5).with(self.unknown.is_some().into())));
            let overwritten = self.overwritten.iter().map(|&id| (id, context.with(1)));
            for (id, context) in overwritten.chain(named).chain(create.map(|id| (id, context.with(2).with(situation))))
            {
                if out.flag(context, given.map(|ids| ids.contains(&id)))? {
                    replaces.push(id);
                }
            }
        }
        let others = given.map(|ids| ids.iter().copied().filter(|id| !replaces.contains(id)).collect::<Vec<_>>());
        let situation = if replaces.is_empty() && self.id != self.record { situation } else { 0 };
        for index in 0..out.count(context.with(3).with(situation), MAX_REPLACED, others.as_ref().map(Vec::len))? {
            replaces.push(self.authors.reference(out, context.with(4), others.as_ref().map(|ids| ids[index]))?);
        }
        if is_sorted {
            replaces.sort_unstable();
        }
        out.channel.report("replaces");
        Ok(replaces)
    }
}

fn is_written(filling: Filling, text: &str) -> bool {
    match filling {
        Filling::Number(number) => text.parse() == Ok(number),
        Filling::Word(word) => word == text,
    }
}

impl History {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find(&self, stem: u32, key: &str) -> Option<usize> {
        self.0.iter().rposition(|field| field.stem == stem && field.key() == key)
    }

    /// Forgets the oldest field if there are too many to search.
    fn push(&mut self, out: &mut Symbols, field: Field) -> Result<(), Malformed> {
        if self.0.len() == MAX_FIELDS {
            self.remove(out, 0);
        }
        out.allocate(field.bytes())?;
        self.0.reserve_exact(1);
        self.0.push(field);
        Ok(())
    }

    fn remove(&mut self, out: &mut Symbols, index: usize) -> Field {
        let field = self.0.remove(index);
        self.0.shrink_to(self.0.len() + 1);
        *out.room += field.bytes();
        field
    }
}

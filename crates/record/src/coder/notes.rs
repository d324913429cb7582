//! Codes what a change repeats of an earlier one in the same update.
//!
//! An edit that moves a guest sets `guest/17`, and its device adds the note `of/17/since/~device`, whose value is the time and
//! the id of that guest's check-in. The note's key *echoes* the guest's, and the model has usually seen that check-in.

use super::authors::Authors;
use super::counters::Context;
use super::symbols::Symbols;
use crate::template::Filling;
use crate::update::MAX_CHANGES;
use crate::{Malformed, Timestamp, UpdateId};

/// The update since which a key has stood for the same thing.
#[derive(Clone, Copy)]
pub(super) struct Since {
    pub at: Timestamp,
    pub by: UpdateId,
}

/// A key that a change of this update has had.
#[derive(Clone)]
pub(super) struct Key {
    pub stem: u32,
    pub text: String,
    /// As the field's history had it before this update.
    pub since: Option<Since>,
}

#[derive(Default)]
pub(super) struct Keys {
    keys: Vec<Key>,
    /// The one that was echoed last. Fields are sorted, so the next echo is mostly of the same key or the one after it.
    cursor: usize,
}

impl Keys {
    pub fn push(&mut self, key: Key) {
        self.keys.push(key);
    }

    /// Codes which earlier key is the part of this one before any `/`.
    pub fn code_echo(
        &mut self,
        out: &mut Symbols,
        template: u32,
        given: Option<&str>,
    ) -> Result<Option<&Key>, Malformed> {
        let (count, context) = (self.keys.len(), const { Context::named("echo") });
        let head = given.map(|key| key.split('/').next().unwrap_or(key));
        let steps = head.map(|head| (0..count).find(|steps| self.keys[(self.cursor + steps) % count].text == head));
        if count == 0 || !out.flag(context.with(0).with(template), steps.map(|steps| steps.is_some()))? {
            return Ok(None);
        }
        if count > 1 {
            self.cursor = (self.cursor + out.count(context.with(1), MAX_CHANGES, steps.flatten())?) % count;
        }
        Ok(Some(&self.keys[self.cursor]))
    }
}

/// Codes the numbers and ids in one device note.
pub(super) struct Note {
    expected: Option<Since>,
    /// Many guests are checked in by the update that creates their roster.
    record: UpdateId,
    /// What the note has said so far. It starts as the update's own time and id.
    pub said: Since,
}

impl Note {
    pub fn new(expected: Option<Since>, own: Since, record: UpdateId) -> Self {
        Self { expected, record, said: own }
    }

    /// Nothing for a text that is not an id, which the caller must code in some other way. Ids are added to `named`.
    pub fn code(
        &mut self,
        out: &mut Symbols,
        authors: &mut Authors,
        named: &mut Vec<UpdateId>,
        is_number: bool,
        given: Option<Filling>,
    ) -> Result<Option<String>, Malformed> {
        let (number, id) = match given {
            Some(Filling::Number(number)) => (Some(number as i64), None),
            Some(Filling::Word(text)) => (None, Some(text.parse().ok().filter(|id: &UpdateId| id.to_string() == text))),
            None => (None, None),
        };
        let context = const { Context::named("note") };
        if is_number {
            self.said.at = match self.expected {
                Some(Since { at, .. }) if out.flag(context.with(0), number.map(|it| it == at.0))? => at,
                _ => {
                    self.expected = None;
                    Timestamp(out.near(context.with(1), 16, self.said.at.0, number)?)
                }
            };
            return Ok(Some((self.said.at.0 as u64).to_string()));
        }
        self.said.by = match self.expected {
            Some(Since { by, .. }) if out.flag(context.with(2), id.map(|id| id == Some(by)))? => by,
            _ if out.flag(context.with(3), id.map(|id| id.is_some()))? => {
                let is_create = out.flag(context.with(5), id.map(|id| id == Some(self.record)))?;
                let id = if is_create { self.record } else { authors.reference(out, context.with(4), id.flatten())? };
                named.push(id);
                id
            }
            _ => return Ok(None),
        };
        Ok(Some(self.said.by.to_string()))
    }
}

//! Codes an update's form: its kind of target, and the template of each change.
//!
//! A field's name is a stem and, after any `/`, a key, as in `guest/17`. The stem is in the template, and the key is
//! a value. Each template is predicted from the one before it, so optional fields need not be learnt in every mix.

use std::collections::BTreeMap;

use super::counters::Context;
use super::symbols::Symbols;
use super::tally::{Dictionary, Skew, Tally};
use super::values::Column;
use crate::shape::{EDIT, cut_action, split_at_action};
use crate::template::{self, Filling, NUMBER, WORD};
use crate::update::MAX_CHANGES;
use crate::{Change, Malformed};

/// Stands for the template before an update's first, and the one after its last.
const EDGE: u32 = u32::MAX;
/// Labels that agree in this many characters share a column.
const LABEL_CHARS: usize = 32;

/// A change as the encoder has cut it up.
pub(super) struct Cut<'a> {
    template: String,
    pub key: Option<Filling<'a>>,
    pub fillings: Vec<Filling<'a>>,
    pub change: &'a Change,
}

impl<'a> Cut<'a> {
    pub fn new(change: &'a Change) -> Self {
        let (stem, key) = change.field.split_at(change.field.find('/').map_or(change.field.len(), |at| at + 1));
        let (mark, key) = match key.parse::<u64>() {
            _ if key.is_empty() => None,
            Ok(number) if number.to_string() == key => Some((NUMBER, Filling::Number(number))),
            _ => Some((WORD, Filling::Word(key))),
        }
        .unzip();
        let (mut template, mut fillings) = (stem.to_owned(), Vec::new());
        template.extend(mark);
        cut_action(change, &mut template, &mut fillings);
        Self { template, key, fillings, change }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Hole {
    pub is_number: bool,
    pub column: u32,
}

#[derive(Clone)]
pub(super) struct Template {
    pub stem: Box<str>,
    /// The same for all templates with that stem.
    pub stem_number: u32,
    pub key: Option<Hole>,
    /// The action's template, which has a mark for each of `holes`.
    pub action: Box<str>,
    pub holes: Vec<Hole>,
}

/// A device's latest kind of target and first template. People tend to do one job for a while.
#[derive(Clone, Copy, Default)]
pub(super) struct Habit {
    target: Option<u32>,
    template: Option<u32>,
}

#[derive(Clone, Default)]
pub(super) struct Forms {
    targets: Tally,
    /// By the target and the template before.
    successors: BTreeMap<(u32, u32), Tally>,
    texts: Dictionary,
    templates: Vec<Template>,
    stems: BTreeMap<Box<str>, u32>,
    labels: BTreeMap<Box<str>, u32>,
}

impl Forms {
    pub fn template(&self, number: u32) -> &Template {
        &self.templates[number as usize]
    }

    /// Returns the numbers of the target and the templates. It adds a column for each new label.
    pub fn code(
        &mut self,
        out: &mut Symbols,
        columns: &mut Vec<Column>,
        habit: &mut Habit,
        given: Option<(u64, &[Cut])>,
    ) -> Result<(u64, Vec<u32>), Malformed> {
        let (target, cuts) = given.map(|(target, cuts)| (target as u32, cuts)).unzip();
        let context = const { Context::named("target") };
        let target = match self.targets.code(out, context, Skew::LongTail, habit.target, target.map(Some))? {
            Some(target) => target,
            None => {
                let target = out.channel.uniform(EDIT as usize + 1, target.map(|it| it as usize))? as u32;
                self.targets.add(out, target)?;
                target
            }
        };
        let mut numbers = Vec::new();
        while numbers.len() <= MAX_CHANGES {
            let text = cuts.map(|cuts| cuts.get(numbers.len()).map(|cut| &*cut.template));
            let before = numbers.last().copied().unwrap_or(EDGE);
            let number =
                self.successor(out, columns, (target, before), habit.template.filter(|_| before == EDGE), text)?;
            if number == EDGE {
                *habit = Habit { target: Some(target), template: numbers.first().copied() };
                return Ok((target.into(), numbers));
            }
            numbers.push(number);
        }
        Err(Malformed)
    }

    fn successor(
        &mut self,
        out: &mut Symbols,
        columns: &mut Vec<Column>,
        after: (u32, u32),
        habit: Option<u32>,
        text: Option<Option<&str>>,
    ) -> Result<u32, Malformed> {
        let wanted = text.map(|text| text.map_or(Some(EDGE), |text| self.texts.find(text)));
        let tally = self.successors.entry(after).or_default();
        if let Some(number) = tally.code(out, const { Context::named("successor") }, Skew::LongTail, habit, wanted)? {
            return Ok(number);
        }
        let number = match out.flag(const { Context::named("last change") }, text.map(|text| text.is_none()))? {
            true => EDGE,
            false => self.texts.code_or_spell(out, const { Context::named("template") }, text.flatten())?,
        };
        tally.add(out, number)?;
        if number as usize == self.templates.len() {
            let template = self.parse(out, columns, number)?;
            self.templates.push(template);
        }
        Ok(number)
    }

    fn parse(&mut self, out: &mut Symbols, columns: &mut Vec<Column>, number: u32) -> Result<Template, Malformed> {
        let text = self.texts.text(number);
        let (field, action) = split_at_action(text)?;
        let stem = field.strip_suffix([NUMBER, WORD]).unwrap_or(field);
        if !crate::update::is_field_name(stem) {
            return Err(Malformed);
        }
        out.allocate(256 + 2 * text.len())?;
        let mut holes = Vec::new();
        for (mark, label) in template::holes(text) {
            let is_key = stem != field && holes.is_empty();
            let label: Box<str> = label.chars().take(LABEL_CHARS).chain(is_key.then_some('/')).collect();
            let column = *self.labels.entry(label.clone()).or_insert(columns.len() as u32);
            if column as usize == columns.len() {
                out.allocate(1024)?;
                columns.push(Column::new(&label));
            }
            out.allocate(16)?;
            holes.push(Hole { is_number: mark == NUMBER, column });
        }
        let key = (stem != field).then(|| holes.remove(0));
        let stem_number = *self.stems.entry(stem.into()).or_insert(number);
        Ok(Template { stem: stem.into(), stem_number, key, action: action.into(), holes })
    }
}

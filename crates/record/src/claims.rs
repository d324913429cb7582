//! Edits that arrive before a value which they claim to replace.
//!
//! An honest edit follows all that it replaces, but a modified program can name any update. A record that has that
//! update first cannot tell the claim from a true one, and drops the value. So a record that gets the update second
//! must drop it too, and keeps the claim in a note until then.

use std::collections::BTreeMap;

use crate::merge::tag;
use crate::{GUEST, Record, Update, UpdateId};

/// A claim's note is this, and then its parts, with a NUL between them: the edit, the awaited updates, and each field.
const CLAIM: &str = "again\0!";
const TAG_CHARS: usize = 16;

struct Claim<'a> {
    by: &'a str,
    /// The tags of the updates that have yet to arrive, in hexadecimal and in order.
    awaited: &'a str,
    fields: &'a str,
}

fn hex_tag(id: UpdateId) -> String {
    format!("{:0TAG_CHARS$x}", tag(id))
}

impl<'a> Claim<'a> {
    fn parse(note: &'a str) -> Option<Self> {
        let (by, rest) = note.strip_prefix(CLAIM)?.split_once('\0')?;
        let (awaited, fields) = rest.split_once('\0')?;
        awaited.is_ascii().then_some(Self { by, awaited, fields })
    }

    fn note(&self) -> Box<str> {
        format!("{CLAIM}{}\0{}\0{}", self.by, self.awaited, self.fields).into()
    }

    /// Where that tag starts in `awaited`.
    fn find(&self, tag: &str) -> Option<usize> {
        let (tags, _) = self.awaited.as_bytes().as_chunks::<TAG_CHARS>();
        Some(tags.binary_search_by(|it| it[..].cmp(tag.as_bytes())).ok()? * TAG_CHARS)
    }
}

impl Record {
    /// Notes the updates that `update` replaces in those `fields` and that the record certainly lacks. Where it cannot tell, it
    /// goes by those that the log says are `awaited`.
    pub(crate) fn note_claim(&mut self, update: &Update, fields: &[&str], replaces: &[UpdateId], awaited: &[UpdateId]) {
        let has = |id| self.includes(update.record(), id).unwrap_or_else(|| awaited.binary_search(&id).is_err());
        let lacking = replaces.iter().filter(|&&id| !has(id));
        let mut tags: Vec<_> = lacking.map(|&id| hex_tag(id)).collect();
        if tags.is_empty() {
            return;
        }
        tags.sort();
        tags.dedup();
        self.note(Claim { by: &update.id.to_string(), awaited: &tags.concat(), fields: &fields.join("\0") }.note());
        self.await_departures(update, fields);
    }

    fn notes_of_claims_on(&self, id: UpdateId) -> impl Iterator<Item = &str> {
        let notes = self.fields_under(CLAIM).map(|(note, _)| note);
        notes.filter(move |note| Claim::parse(note).is_some_and(|claim| claim.find(&hex_tag(id)).is_some()))
    }

    /// Whether an edit has claimed to replace an update that has yet to arrive, or to be written.
    pub fn has_claim_on(&self, id: UpdateId) -> bool {
        self.notes_of_claims_on(id).next().is_some() || self.may_supersede(id)
    }

    /// Drops the values of an update that has just been merged, wherever an earlier edit claimed to replace them.
    pub(crate) fn settle_claims_on(&mut self, id: UpdateId) {
        let notes = Vec::from_iter(self.notes_of_claims_on(id).map(str::to_owned));
        let mut guests = BTreeMap::<_, Vec<UpdateId>>::new();
        for claim in notes.iter().filter_map(|note| Claim::parse(note)) {
            for field in claim.fields.split('\0').filter(|field| field.starts_with(GUEST)) {
                guests.entry(field).or_default().extend(claim.by.parse::<UpdateId>());
            }
        }
        guests.into_iter().for_each(|(field, claimants)| self.note_late_departure(field, id, &claimants));
        for note in notes {
            let Some((claim, at)) = Claim::parse(&note).and_then(|it| it.find(&hex_tag(id)).map(|at| (it, at))) else {
                continue;
            };
            if let Ok(by) = claim.by.parse() {
                self.drop_replaced(claim.fields.split('\0'), &[id], self.twin_id(by));
            }
            self.fields.remove(&*note);
            let awaited = [&claim.awaited[..at], &claim.awaited[at + TAG_CHARS..]].concat();
            if !awaited.is_empty() {
                self.note(Claim { awaited: &awaited, ..claim }.note());
            } else if let Ok(by) = claim.by.parse() {
                claim.fields.split('\0').for_each(|field| self.stop_awaiting_departures(field, by));
            }
        }
    }
}

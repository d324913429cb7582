//! Answers the lab's clients from what has reached a store. Neither store can search by name, so this
//! lends them Floodline's likeness of names, at no cost: a record is found the moment that it arrives.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{
    Coverage, Found, Hit, Reading, RecordId, RecordView, Scope, Search, UpdateId, ValueView, VersionView,
};

use crate::store::{Update, id_of};

#[derive(Default)]
pub struct Desk {
    /// By writer and number.
    pub updates: BTreeSet<(usize, u32)>,
    /// Edits are carried like any update, but nothing that is timed needs them folded in.
    creates: BTreeMap<RecordId, Update>,
}

impl Desk {
    pub fn add(&mut self, update: Update) {
        let Some((writer, seq)) = update.writer_and_seq() else { return };
        self.updates.insert((writer, seq));
        if update.kind.is_some() {
            self.creates.insert(id_of(writer, seq), update);
        }
    }

    pub fn read(&self, id: RecordId) -> Reading {
        let nothing = Reading::UnavailableHere { own_edits: None, own_writes: Vec::new() };
        self.creates.get(&id).map_or(nothing, |create| Reading::Whole(view(id, create)))
    }

    pub fn search(&self, search: &Search) -> Found {
        let names = self.creates.iter().filter_map(|(&id, create)| Some((id, create.set.get("name")?.as_str()?)));
        let mut scored: Vec<_> =
            names.map(|(id, name)| (floodline_names::similarity(&search.name, name), id, name)).collect();
        scored.sort_by(|a, b| b.0.total_cmp(&a.0));
        let hit = |(score, record, name): (f32, RecordId, &str)| {
            let summary = Some(view(record, &self.creates[&record]));
            Hit {
                record,
                field: "name".into(),
                name: name.into(),
                score,
                probability: score,
                likely: score >= floodline_names::LIKELY,
                summary,
            }
        };
        let more = scored.len() > search.limit as usize;
        let hits = scored.into_iter().take(search.limit as usize).map(hit).collect();
        let coverage = Coverage { scope: Scope::AllArrived, copy_of: None, news: Vec::new(), held_back: None };
        Found { hits, more, next: search.limit, sent_out: false, coverage }
    }
}

fn view(id: UpdateId, create: &Update) -> RecordView {
    let shown = |value| {
        vec![ValueView {
            value,
            counted: None,
            added: None,
            stands_for: None,
            removed: false,
            by: Some(id),
            device: None,
            camp: None,
            at: 0,
            revoked: false,
            by_revoked_shelter: false,
            by_shelter: false,
            after: None,
            since: None,
        }]
    };
    RecordView {
        id,
        kind: create.kind,
        version: VersionView { updates: 1, digest: 0 },
        fields: create.set.iter().map(|(field, value)| (field.clone(), shown(value.clone()))).collect(),
        ..RecordView::default()
    }
}

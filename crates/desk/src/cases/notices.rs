//! What one camp writes for others to read: a message about a person, or a verdict on one of their entries.
//!
//! Recipients are worked out on reading, so a camp that joins a case later is told too. Each camp has its own receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::{DeviceId, Edit, EntryId, RecordView, SAME, Stamp, UpdateId, ValueView, is_explicit_false};
pub use floodline_api::{MESSAGE, READ};

use super::history::author;
use super::{Case, marks};
use crate::entry::{Entry, Source};
use crate::fields::{setting, text};
use crate::people::Graph;

#[derive(Clone, Debug, PartialEq)]
pub enum Content {
    Message(String),
    /// A verdict on the notice's entry and this other one. The two records say how it stands now.
    Verdict(EntryId),
    /// The status that the entry's person has now, which the reader's camp does not know of.
    Status(String),
}

/// Who wrote something, and when.
#[derive(Clone, Debug, Default)]
pub struct Signature {
    pub by: UpdateId,
    pub at: i64,
    pub device: String,
    pub staff: Option<String>,
    pub revoked: bool,
    /// The camp of the device, if that is known.
    pub camp: Option<String>,
}

impl Signature {
    fn of(view: &RecordView, entry: &EntryId, mark: &str, value: &ValueView) -> Option<Self> {
        let Stamp { at, by } = view.stamp(&entry.mark(mark), value)?;
        let (device, staff) = (value.device.clone().unwrap_or_default(), author(view, entry, value.by));
        Some(Self { by, at, device, staff, revoked: value.revoked, camp: value.camp.clone() })
    }

    fn is_from(&self, camp: &str) -> bool {
        self.camp.as_ref().is_some_and(|own| is_same_camp(own, camp))
    }
}

#[derive(Clone, Debug)]
pub struct Notice {
    /// The entry that has it. Of a message's copies, this is the one on which the reader's receipt goes.
    pub entry: EntryId,
    pub content: Content,
    pub from: Signature,
    /// The camps that are to read it. Some may be misspelt, and `None` stands for every camp.
    pub to: Vec<Option<String>>,
    pub reads: Vec<Signature>,
}

/// The camps that deal with an entry: the one that made it, and unless it is a report, those where the person may be.
/// `None` stands for every camp, if the entry names none.
pub fn camps_of(entry: &Entry, view: &RecordView) -> Vec<Option<String>> {
    let places = entry.places.iter().filter(|place| entry.source != Source::Report && !place.camp.is_empty());
    let camps = places.flat_map(|place| place.camp.split(" / ").map(String::from)).chain(view.camp.clone());
    let camps = Vec::from_iter(camps.map(Some));
    if camps.is_empty() { vec![None] } else { camps }
}

/// Whether writing this field can add a notice, or end one.
pub fn concerns(entry: &EntryId, field: &str) -> bool {
    [MESSAGE, SAME, READ].iter().any(|prefix| field.starts_with(&entry.mark(prefix)))
}

impl Case {
    /// Every camp that has an entry or a message in the case, once. `None` stands for every camp.
    fn camps(&self) -> Vec<Option<String>> {
        let of_entry = |(entry, view): &(Entry, Arc<RecordView>)| {
            let senders = marks(view, &entry.id, MESSAGE).into_iter().filter_map(|(_, message)| message.camp.clone());
            Vec::from_iter(camps_of(entry, view).into_iter().chain(senders.map(Some)))
        };
        let camps = self.0.iter().flat_map(of_entry).map(|camp| (camp.as_deref().map(str::to_lowercase), camp));
        BTreeMap::from_iter(camps).into_values().collect()
    }

    /// Whether a message from this camp would now reach any other.
    pub fn reaches_beyond(&self, own_camp: &str) -> bool {
        self.camps().iter().any(|camp| camp.as_ref().is_none_or(|camp| !is_same_camp(camp, own_camp)))
    }

    /// Each message once, the earliest first. It is for all of the case's `camps`.
    pub fn messages(&self, own_camp: &str) -> Vec<Notice> {
        let mut entries = Vec::from_iter(&self.0);
        entries.sort_by_key(|(entry, view)| (view.camp.as_deref() != Some(own_camp), &entry.id));
        let mut messages = BTreeMap::<_, Notice>::new();
        for (entry, view) in entries {
            for (id, value) in marks(view, &entry.id, MESSAGE) {
                let words = text(value.value.get(0).unwrap_or(&value.value));
                let Some(copy) =
                    Notice::new(view, entry, &format!("{MESSAGE}{id}"), Content::Message(words.clone()), value)
                else {
                    continue;
                };
                messages.entry((id, words)).and_modify(|first| first.reads.extend(copy.reads.clone())).or_insert(copy);
            }
        }
        let to = self.camps();
        let mut messages = Vec::from_iter(messages.into_values().map(|message| Notice { to: to.clone(), ..message }));
        messages.sort_by_key(|message| (message.from.at, message.from.by));
        messages
    }

    /// The verdicts that link one of the entries, or undo a link. Each is for the camps of its own entry.
    pub fn verdicts(&self, graph: &Graph) -> Vec<Notice> {
        let mut notices = Vec::new();
        for (entry, view) in &self.0 {
            let linked = BTreeSet::from_iter(graph.neighbours(&entry.id));
            for (other, value) in marks(view, &entry.id, SAME) {
                let Ok(other) = other.parse::<EntryId>() else { continue };
                let is_logged_with_it = value.by.is_some_and(|by| view.is_create(by));
                let changes_a_link =
                    value.value == true || (is_explicit_false(&value.value) && linked.contains(&other));
                // `Match::learn` tells a report's camp of every verdict but one on another family's report.
                let is_on_a_card =
                    entry.source == Source::Report && graph.get(&other).is_none_or(|it| !it.is_a_familys_report());
                if changes_a_link && !is_logged_with_it && !is_on_a_card && !graph.is_erased(&other) {
                    notices.extend(Notice::new(view, entry, &format!("{SAME}{other}"), Content::Verdict(other), value));
                }
            }
        }
        notices
    }
}

impl Notice {
    fn new(view: &RecordView, entry: &Entry, mark: &str, content: Content, value: &ValueView) -> Option<Self> {
        let from = Signature::of(view, &entry.id, mark, value)?;
        let receipt = |(notice, receipt): (&str, &ValueView)| {
            notice.parse().ok().filter(|by| [Some(from.by), value.by].contains(&Some(*by)))?;
            let camp = receipt.value.as_str().filter(|camp| !camp.is_empty()).map(String::from);
            let signature = Signature::of(view, &entry.id, &format!("{READ}{notice}"), receipt)?;
            Some(Signature { camp: camp.or(receipt.camp.clone()), ..signature })
        };
        let reads = marks(view, &entry.id, READ).into_iter().filter_map(receipt).collect();
        Some(Self { entry: entry.id.clone(), content, from, to: camps_of(entry, view), reads })
    }

    /// Whether staff here have yet to read it.
    pub fn is_unread_at(&self, reader: &Reader) -> bool {
        let is_for_us = self.to.iter().any(|camp| camp.as_ref().is_none_or(|camp| is_same_camp(camp, reader.camp)));
        is_for_us && !self.reads.iter().chain([&self.from]).any(|it| reader.is_local(it))
    }

    /// The camps of `to` from which no receipt has come.
    pub fn unread_in(&self) -> impl Iterator<Item = Option<&str>> {
        self.to.iter().map(Option::as_deref).filter(|camp| match camp {
            Some(camp) => !self.reads.iter().chain([&self.from]).any(|it| it.is_from(camp)),
            None => self.reads.is_empty(),
        })
    }

    pub fn marking_as_read(entry: &EntryId, notice: UpdateId, camp: &str) -> Edit {
        setting(entry.mark(&format!("{READ}{notice}")), camp)
    }
}

/// A desk, as the recipient of notices.
pub struct Reader<'a> {
    pub camp: &'a str,
    pub device: DeviceId,
}

impl Reader<'_> {
    /// Whether something was written on this device, or on another of its camp.
    fn is_local(&self, signature: &Signature) -> bool {
        signature.by.writer.device == self.device || signature.is_from(self.camp)
    }
}

pub fn is_same_camp(one: &str, other: &str) -> bool {
    one.to_lowercase() == other.to_lowercase()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::entry::tests::sighting;

    #[test]
    fn a_message_that_its_recipient_wrote_again_is_still_unread_there() {
        let message = json!({ "value": ["Insulin"], "by": "1-0000000a-2", "stands_for": "2-0000000b-1", "at": 0 });
        let home_camp = |device: DeviceId| Some(if device.0 == 1 { "South" } else { "North" }.into());
        let view = RecordView { camp: Some("South".into()), ..sighting(json!({ "message/1": [message] })) };
        let case = Case(vec![(Entry::new(view.id.into(), &view, 0).unwrap(), view.with_camps(home_camp).into())]);
        assert!(case.messages("South")[0].is_unread_at(&Reader { camp: "South", device: DeviceId(1) }));
    }
}

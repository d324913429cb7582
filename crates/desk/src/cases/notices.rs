//! What one camp writes on another camp's entry for it to read: a message, or a verdict of "Same person".

use floodline_api::{DeviceId, Edit, EntryId, Kind, Place, RecordView, SAME, UpdateId, ValueView};
pub use floodline_api::{MESSAGE, READ};

use super::history::author;
use super::marks;
use crate::fields::{setting, text};

#[derive(Clone, Debug, PartialEq)]
pub enum Content {
    Message { id: String, text: String },
    SamePerson(EntryId),
}

/// Who wrote something, and when.
#[derive(Clone, Debug)]
pub struct Signature {
    pub by: UpdateId,
    pub at: i64,
    pub device: String,
    pub staff: Option<String>,
    pub revoked: bool,
    /// The camp of the device, if that is known.
    pub camp: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Notice {
    pub entry: EntryId,
    pub content: Content,
    pub from: Signature,
    /// The camp that is to read it. It is for every camp if the entry's is not known.
    pub to: Option<String>,
    /// Staff of other camps may have read it too.
    pub reads: Vec<Signature>,
}

/// The camp that deals with a record's people: for a report, where the family filed it, and otherwise where they are.
pub fn camp_of(view: &RecordView) -> Option<String> {
    let at = Some(Place::of(view).camp).filter(|camp| !camp.is_empty() && view.kind != Some(Kind::Person));
    at.or(view.camp.clone())
}

/// Whether writing this field can add a notice, or end one.
pub fn concerns(entry: &EntryId, field: &str) -> bool {
    [MESSAGE, SAME, READ].iter().any(|prefix| field.starts_with(&entry.mark(prefix)))
}

impl Notice {
    /// Those on any of a record's entries.
    pub fn all_in(view: &RecordView) -> Vec<Self> {
        let owners = view.fields.keys().map(|field| (EntryId::owning(view.id, field), field));
        let mut entries: Vec<_> = owners.filter(|(entry, field)| concerns(entry, field)).map(|it| it.0).collect();
        entries.dedup();
        entries.iter().flat_map(|entry| Self::on(view, entry)).collect()
    }

    pub fn on(view: &RecordView, entry: &EntryId) -> Vec<Self> {
        let signature = |value: &ValueView| {
            let (device, staff) = (value.device.clone().unwrap_or_default(), author(view, entry, value.by));
            Some(Signature {
                by: value.by?,
                at: value.at,
                device,
                staff,
                revoked: value.revoked,
                camp: value.camp.clone(),
            })
        };
        let receipt = |value: &ValueView| {
            let camp = value.value.as_str().filter(|camp| !camp.is_empty()).map(String::from);
            Some(Signature { camp: camp.or(value.camp.clone()), ..signature(value)? })
        };
        let messages = marks(view, entry, MESSAGE).into_iter().map(|(id, value)| {
            (Content::Message { id: id.into(), text: text(value.value.get(0).unwrap_or(&value.value)) }, value)
        });
        let verdicts = marks(view, entry, SAME).into_iter().filter(|(_, value)| value.value == true);
        let verdicts = verdicts.filter(|(_, value)| value.by.is_some_and(|by| !view.is_create(by)));
        // A report's camp is told of a verdict on the family's card.
        let verdicts = verdicts.filter(|_| view.kind != Some(Kind::Person));
        let verdicts = verdicts.filter_map(|(other, value)| Some((Content::SamePerson(other.parse().ok()?), value)));
        let notice = |(content, value)| {
            let from = signature(value)?;
            let reads = view.values(&entry.mark(&format!("{READ}{}", from.by))).filter_map(receipt).collect();
            Some(Self { entry: entry.clone(), content, from, to: camp_of(view), reads })
        };
        messages.chain(verdicts).filter_map(notice).collect()
    }

    /// Whether staff here have yet to read it. The camp that made an entry is told too, since the camp that was typed
    /// into it may be misspelt.
    pub fn is_unread_at(&self, reader: &Reader, view: &RecordView) -> bool {
        let is_ours = |camp: &String| is_same_camp(camp, reader.camp);
        let is_for_us = self.to.as_ref().is_none_or(is_ours) || view.camp.as_ref().is_some_and(is_ours);
        let is_known_here = self.reads.iter().chain([&self.from]).any(|it| reader.is_local(it));
        is_for_us && !is_known_here && !self.is_delivered()
    }

    /// Whether the camp that it is for has read it. A device whose camp is not known is taken to be there.
    pub fn is_delivered(&self) -> bool {
        let is_there =
            |read: &Signature| read.camp.as_ref().zip(self.to.as_ref()).is_none_or(|(its, to)| is_same_camp(its, to));
        self.reads.iter().any(is_there)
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
        signature.by.writer.device == self.device || signature.camp.as_deref() == Some(self.camp)
    }
}

pub fn is_same_camp(one: &str, other: &str) -> bool {
    one.to_lowercase() == other.to_lowercase()
}

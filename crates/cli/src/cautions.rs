//! Warnings of "do not disclose". The desk has the rule for whom a mark covers, so the command line asks it.

use std::collections::BTreeMap;

use floodline_api::{EntryId, Found, GUEST, Kind, Listing, RecordView, Scope, WITHHELD};
use floodline_desk::Caution;

use crate::connection::Connection;

/// Keeps each request to about the work of one of the desk's pages.
const ENTRIES_PER_REQUEST: usize = 200;

/// Which of some entries a mark covers. It holds nothing if the device could not say.
pub struct Cautions(Option<BTreeMap<EntryId, Caution>>);

impl Cautions {
    fn ask(device: &Connection, entries: &[EntryId]) -> Self {
        let ask = |part| device.client.post::<BTreeMap<EntryId, Caution>>("/cautions", &part).ok();
        let answers: Option<Vec<_>> = entries.chunks(ENTRIES_PER_REQUEST).map(ask).collect();
        Self(answers.map(|answers| answers.into_iter().flatten().collect()))
    }

    /// A device that could cover only its own records has no hub to ask, and asking again would double the wait.
    fn ask_within(scope: Scope, device: &Connection, entries: &[EntryId]) -> Self {
        if scope == Scope::OwnRecords && !entries.is_empty() { Self(None) } else { Self::ask(device, entries) }
    }

    pub fn of_hits(device: &Connection, found: &Found) -> Self {
        let entries: Vec<_> = found.hits.iter().map(|hit| EntryId::of_field(hit.record, &hit.field)).collect();
        Self::ask_within(found.coverage.scope, device, &entries)
    }

    pub fn of_listing(device: &Connection, listing: &Listing) -> Self {
        let entries: Vec<_> = listing.records.iter().filter(|view| is_a_person(view)).map(|it| it.id.into()).collect();
        Self::ask_within(listing.coverage.scope, device, &entries)
    }

    /// The lines that go above a record: one for its person, or one for each protected guest of a roster.
    pub fn heading(device: &Connection, view: &RecordView) -> String {
        let guests = view.fields.keys().filter(|field| field.starts_with(GUEST));
        let mut entries: Vec<_> = guests.map(|field| EntryId::of_field(view.id, field)).collect();
        entries.extend(is_a_person(view).then(|| view.id.into()));
        let cautions = Self::ask(device, &entries);
        let line = |entry: &EntryId| {
            let guest = entry.guest_field().map(|field| field + ": ").unwrap_or_default();
            Some(format!("{guest}{}\n", cautions.warning(view, entry)?))
        };
        entries.iter().filter_map(line).collect::<String>() + cautions.caveat()
    }

    fn warning(&self, view: &RecordView, entry: &EntryId) -> Option<&'static str> {
        let own = view.withheld.contains_key(&entry.mark(WITHHELD)).then_some(Caution::Marked);
        Some(match own.or_else(|| self.0.as_ref()?.get(entry).copied())? {
            Caution::Marked => "DO NOT DISCLOSE",
            Caution::Alike => "MAY BE SOMEBODY MARKED DO NOT DISCLOSE",
            // The caveat says so once for all of them.
            Caution::CannotTell => return None,
        })
    }

    /// An entry's status, with its warning if it needs one.
    pub fn add_to(&self, status: String, view: &RecordView, entry: &EntryId) -> String {
        self.warning(view, entry).into_iter().fold(status, |status, warning| format!("{status}, {warning}"))
    }

    pub fn caveat(&self) -> &'static str {
        match &self.0 {
            Some(cautions) if cautions.values().all(|it| *it != Caution::CannotTell) => "",
            _ => "This device cannot tell just now who else a \"do not disclose\" mark covers.\n",
        }
    }
}

fn is_a_person(view: &RecordView) -> bool {
    matches!(view.kind, Some(Kind::Person | Kind::Sighting))
}

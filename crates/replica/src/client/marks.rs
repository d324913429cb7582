//! Answers about links and marks of "do not disclose", and whether this device may lack a mark.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Doubt, EntryId, Links, MAX_LINKS_LISTED, MarkedEntry, Marks};
use floodline_disk::Disk;
use floodline_record::Record;

use crate::bodies::FetchRequests;
use crate::context::Context;
use crate::hub::{StandIns, Waiting};
use crate::index::Mentions;
use crate::link::message::Answer;
use crate::log::indexed::IndexedLog;
use crate::member::LocalView;
use crate::storage::rows::encode;
use crate::{doubts, extensions};

/// So that an answer fits in a message.
const MAX_MARKS_SENT_BYTES: usize = 3 << 20;
/// The same for the marks of writes that are held back. With more, the device says that it may lack some.
const MAX_HELD_BACK_BYTES: usize = 256 << 10;
/// How many records of unidentified marks one question sends for.
const MAX_SENT_FOR: usize = 8;

/// Answers from this device's own index.
pub(crate) fn links_in_index(disk: &dyn Disk, log: &IndexedLog, entries: &[EntryId]) -> Links {
    let pairs_of = |entry: &EntryId| {
        let linked = log.index().linked_to(disk, entry);
        linked.into_iter().map(|other| (entry.clone(), other)).collect::<Vec<_>>()
    };
    let mut pairs = entries.iter().flat_map(pairs_of);
    Links { pairs: pairs.by_ref().take(MAX_LINKS_LISTED).collect(), cut_short: pairs.next().is_some() }
}

/// A mark protects its person from when it reaches this device, even if the write must wait to be shown.
/// Nothing if there are too many to list.
fn held_back_marks(
    disk: &dyn Disk,
    waiting: &Waiting,
    log: &IndexedLog,
    stand_ins: &StandIns,
) -> Option<Vec<MarkedEntry>> {
    let (mut marked, mut bytes) = (BTreeMap::<EntryId, BTreeSet<String>>::new(), 0);
    for handed in waiting.held_back_with_marks(disk, log, stand_ins) {
        let told = Mentions::in_update(&handed.write.update);
        let mut reached: Vec<_> = Mentions::newly_marked(&handed.write.update).collect();
        let mut visited = BTreeSet::new();
        while let Some(entry) = reached.pop() {
            if !visited.insert(entry.clone()) {
                continue;
            }
            let record = log.index().get(disk, entry.record).unwrap_or_default();
            let names = Mentions::in_record(entry.record, &record).names.into_iter().chain(told.names.clone());
            let names = names.filter(|(bearer, _)| *bearer == entry).map(|(_, name)| name);
            let names: Vec<_> = names.chain(log.index().former_names(disk, &entry)).collect();
            bytes += encode(&(&entry, &names)).len();
            if bytes > MAX_HELD_BACK_BYTES {
                return None;
            }
            reached.extend(log.index().linked_to(disk, &entry));
            reached.extend(told.links.iter().filter(|(from, _)| *from == entry).map(|(_, to)| to.clone()));
            marked.entry(entry).or_default().extend(names);
        }
    }
    Some(marked.into_iter().map(|(entry, names)| MarkedEntry { entry, names }).collect())
}

/// Whether any of an entry's names was written by an edit, or this copy has none.
fn may_have_been_renamed(entry: &EntryId, record: &Record) -> bool {
    let fields = record.names().map(|(field, _)| field).filter(|it| EntryId::of_field(entry.record, it) == *entry);
    let writers: BTreeSet<_> = fields.flat_map(|field| &record.fields[field].values).map(|value| value.by).collect();
    writers != [entry.record].into()
}

impl LocalView<'_> {
    pub fn links(&self, entries: &[EntryId], answer: Answer) -> Links {
        let mut own: Vec<_> = self.outbox.beyond().flat_map(|update| Mentions::in_update(&update).links).collect();
        let mut links = match answer {
            Answer::Links(links, _) => links,
            _ => {
                let kept =
                    self.cache.records().filter_map(|id| Some(Mentions::in_record(id, &self.own_copy(id)?).links));
                own.extend(kept.flatten());
                Links { cut_short: true, ..Links::default() }
            }
        };
        let asked: BTreeSet<_> = entries.iter().collect();
        for (one, other) in own {
            let pairs = [(one.clone(), other.clone()), (other, one)];
            links
                .pairs
                .extend(pairs.into_iter().filter(|(from, to)| asked.contains(from) && from != to && !to.is_a_key()));
        }
        links
    }

    pub fn marks(&self, answer: Answer) -> Marks {
        let mut marks = match answer {
            Answer::Marks(marks) => marks,
            _ => Marks { entries: Some(Vec::new()), doubt: Some(Doubt::NoAnswer), ..Marks::default() },
        };
        for entry in self.outbox.beyond().flat_map(|update| Mentions::in_update(&update).marked) {
            let copy = self.own_copy(entry.record).unwrap_or_default();
            let writes = || self.outbox.beyond_to(entry.record);
            // Only the hub knows the names that were replaced before these writes, and it lists them once it has the mark.
            let is_listed = marks.entries.iter().flatten().chain(&marks.held_back).any(|it| it.entry == entry);
            if self.has_cache()
                && !is_listed
                && may_have_been_renamed(&entry, &copy)
                && !writes().any(|update| update.is_create())
                && writes().any(|update| Mentions::newly_marked(&update).into_iter().any(|marked| marked == entry))
            {
                marks.doubt.get_or_insert(Doubt::NoAnswer);
            }
            let written = writes().flat_map(|update| Mentions::in_update(&update).names);
            let names = Mentions::in_record(entry.record, &copy).names.into_iter().chain(written);
            let names = names.filter(|(named, _)| *named == entry).map(|(_, name)| name).collect();
            marks.own.push(MarkedEntry { entry, names });
        }
        marks
    }
}

/// Answers from this device's own index, which only a camp's hub that is not behind can vouch for.
pub(crate) fn marks_in_index(
    cx: &mut Context,
    log: &IndexedLog,
    waiting: &Waiting,
    stand_ins: &StandIns,
    fetch_requests: &mut FetchRequests,
    can_vouch: bool,
    known: Option<u32>,
) -> Marks {
    let unidentified: Vec<_> = log.index().unidentified_marks().take(MAX_SENT_FOR).collect();
    unidentified.iter().for_each(|&record| fetch_requests.request_fetch(cx, record));
    let noted = doubts::current(&*cx.disk, log);
    let held_back = held_back_marks(&*cx.disk, waiting, log, stand_ins);
    let doubt = if !can_vouch {
        Some(Doubt::NoAnswer)
    } else if log.index().lacks_marks() || !unidentified.is_empty() || held_back.is_none() {
        Some(Doubt::Trimmed)
    } else {
        noted
    };
    let version = log.index().marks_version();
    let entries = (known != Some(version)).then(|| log.index().marks());
    let mut marks = Marks { version, entries, own: Vec::new(), held_back: held_back.unwrap_or_default(), doubt };
    extensions::doubt_marks(&*cx.disk, cx.wire, &mut marks);
    marks
}

/// Whether the list of marks fits in an answer to a member.
pub(crate) fn can_send_marks(log: &IndexedLog) -> bool {
    log.index().marks_bytes() <= MAX_MARKS_SENT_BYTES
}

/// A person has decided that the marks which this device has are all that it will get.
pub(super) fn accept_marks(cx: &mut Context, log: &mut IndexedLog) {
    doubts::overrule(cx, log);
    extensions::overrule(&mut *cx.disk, cx.wire);
    log.accept_marks(&mut *cx.disk);
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::testbed::Testbed;

    #[test]
    fn a_mark_reaches_a_shelter_that_is_in_range_within_seconds() {
        let mut bed = Testbed::divided(&[(Shelter, Some(0)); 2]);
        let ana = bed.create(0, json!({"name": "Ana Ruiz"}));
        let stay = bed.connect(0, 1);
        bed.run(stay, Millis::minutes(2), |_| false);
        for edit in [json!({"set": {"place": "Safe house"}}), json!({"set": {"withheld": true}})] {
            bed.edit(0, ana, edit);
            bed.run(stay, Millis::seconds(3), |_| false);
        }
        assert_eq!(bed.devices[1].log.index().marks().len(), 1);
    }

    #[test]
    fn a_mark_that_the_hub_lacks_covers_former_names_or_raises_a_doubt() {
        for (writer, name) in [(0, "Wanda Kowalczyk"), (1, "Wanda Kowalczyk"), (1, "")] {
            let mut bed = Testbed::new(&[Shelter, Handheld]);
            let sighting = bed.create(writer, json!({"name": "Lucia Ferreira"}));
            if !name.is_empty() {
                bed.edit(writer, sighting, json!({"set": {"name": name}}));
            }
            bed.meet(1, 0);
            bed.edit(1, sighting, json!({"set": {"withheld": true}}));
            let marks = bed.devices[1].local().marks(Answer::Marks(Marks::default()));
            assert!(marks.own[0].names.contains("Lucia Ferreira") || marks.doubt.is_some());
            assert!(marks.doubt.is_none() || !name.is_empty(), "an entry that was never renamed raises no doubt");
        }
    }

    #[test]
    fn a_mark_that_reads_as_an_amount_is_in_force_whether_or_not_the_amount_followed_the_lifting() {
        for follows in [true, false] {
            let mut bed = Testbed::new(&[Shelter, Handheld]);
            let report = bed.create(0, json!({"name": "Ana Ruiz"}));
            bed.edit(0, report, json!({"unset": ["withheld"]}));
            if follows {
                bed.meet(1, 0);
            }
            assert!(bed.read(0, report).unwrap().withheld.is_empty());
            bed.edit(1, report, json!({"add": {"withheld": 1}}));
            bed.meet(1, 0);
            let view = bed.read(0, report).unwrap();
            assert_eq!((view.value("withheld"), view.withheld.len()), (Some(&json!(1)), 1), "follows: {follows}");

            bed.edit(0, report, json!({"set": {"withheld": false}}));
            assert!(bed.read(0, report).unwrap().withheld.is_empty());
        }
    }
}

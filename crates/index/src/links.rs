//! Which entries are linked to which, and which are connected to a mark of "do not disclose".
//!
//! Both only grow: a link or a mark that is taken back stays listed, and the records say what still stands. So no edit
//! can make a device forget whom a mark was about, and applying an update twice changes nothing.
//!
//! The rows share `Table::Names` with the name index, and are written when it is.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, IMPORT_KEY, LEFT_AS, LeftAs, MarkedEntry, WITHHELD, WITHHELD_AS, is_explicit_false};
use floodline_context::budget::Budget;
use floodline_context::rows::{Rows, decode, encode, fingerprint};
use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{Action, Json, Record, RecordId, Slot, Update, departed_guest, is_note};
use serde::{Deserialize, Serialize};

/// Followed by two entries. Each link has a row in either direction.
const LINK: &[u8] = b"l";
/// Followed by an entry.
const MARKED: &[u8] = b"m";
/// Followed by an entry and a name that an edit has replaced. A mark that reaches the entry later covers that name too.
const FORMER_NAME: &[u8] = b"f";
/// Present once the rows cover every record. A store from before they existed lacks it. Its value says whether some
/// mark found no room.
const INDEXED: &[u8] = b"i";

/// Marks are kept in memory and sent to phones, so each entry's names are bounded.
const MAX_NAMES: usize = 16;
const MAX_NAME_CHARS: usize = 256;
/// A handheld keeps at most this much about marks, on its disk and in memory.
const MAX_MARKED_BYTES: usize = 1 << 20;

/// What one update, or one whole record, says of links and marks.
#[derive(Default)]
pub struct Mentions {
    pub links: Vec<(EntryId, EntryId)>,
    pub marked: Vec<EntryId>,
    pub names: Vec<(EntryId, String)>,
}

impl Mentions {
    pub fn in_update(update: &Update) -> Self {
        let (id, mut mentions) = (update.record(), Self::default());
        if let Some(about) = update.origin().and_then(|origin| origin.about) {
            mentions.links.push((id.into(), about.record.into()));
        }
        for change in &update.changes {
            let value = if let Action::Set(json) = &change.action { Some(json) } else { None };
            mentions.note(id, &change.field, value, update.origin().is_some());
        }
        mentions.names.extend(update.names().map(|(field, name)| (EntryId::of_field(id, field), name)));
        mentions
    }

    /// The entries on which an update sets a mark, as opposed to lifting one.
    pub fn newly_marked(update: &Update) -> impl Iterator<Item = EntryId> {
        update.changes.iter().filter_map(|change| {
            let entry = EntryId::with_mark(update.record(), &change.field, WITHHELD)?;
            match &change.action {
                Action::Set(json) if is_explicit_false(&json.parse()) => None,
                Action::Unset => None,
                _ => Some(entry),
            }
        })
    }

    /// Those of an update, without the marks that it lifts and the names under which it lifts them.
    pub fn without_lifts(update: &Update) -> Self {
        let (mut mentions, set) = (Self::in_update(update), Vec::from_iter(Self::newly_marked(update)));
        let lifted = Vec::from_iter(mentions.marked.extract_if(.., |entry| !set.contains(entry)));
        mentions.names.retain(|(entry, _)| !lifted.contains(entry) || update.names().next().is_some());
        mentions
    }

    pub fn in_record(id: RecordId, record: &Record) -> Self {
        let mut mentions = Self::default();
        mentions.links.extend(record.origin.and_then(|origin| Some((id.into(), origin.about?.record.into()))));
        let creates: Vec<_> = record.stand_ins_for_create(id).map(|(by, _)| by).chain([id]).collect();
        for (name, field) in record.fields.iter().filter(|(name, _)| !is_note(name)) {
            for value in &field.values {
                let json = if let Slot::Short(json) = &value.slot { Some(json) } else { None };
                mentions.note(id, name, json, creates.contains(&value.by));
            }
        }
        for field in record.fields.keys().filter_map(|note| departed_guest(note)) {
            mentions
                .names
                .extend(record.departed_names(field).into_iter().map(|name| (EntryId::of_field(id, field), name)));
        }
        mentions.names.extend(record.names().map(|(field, name)| (EntryId::of_field(id, field), name)));
        mentions
    }

    /// `value` is missing if it is long, or a removal.
    fn note(&mut self, id: RecordId, field: &str, value: Option<&Json>, is_create: bool) {
        let is_false = || value.is_some_and(|json| is_explicit_false(&json.parse()));
        if let Some(entry) = EntryId::with_mark(id, field, WITHHELD) {
            self.marked.extend((!(is_create && is_false())).then_some(entry));
        } else if let Some(entry) = EntryId::with_mark(id, field, WITHHELD_AS) {
            let name = value.and_then(|json| json.parse()[0].as_str().map(String::from));
            self.names.extend(name.map(|name| (entry, name)));
        } else if let Some(entry) = EntryId::with_mark(id, field, LEFT_AS) {
            self.names.extend(value.into_iter().flat_map(names_left_under).map(|name| (entry.clone(), name)));
        } else if field == IMPORT_KEY {
            self.links.extend(value.and_then(|json| Some((id.into(), EntryId::imported_as(json.parse().as_str()?)))));
        } else if let Some(link) = EntryId::linked_by(id, field) {
            self.links.extend((!is_false()).then_some(link));
        }
    }
}

/// The names in a value of `LEFT_AS`.
pub(super) fn names_left_under(json: &Json) -> Vec<String> {
    LeftAs::deserialize(json.parse()).unwrap_or_default().names
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Marked {
    names: BTreeSet<String>,
    /// It was marked while its record was not here, and nothing has told its name since.
    is_unidentified: bool,
}

pub(super) struct LinkIndex {
    role: Role,
    /// Every entry that has been marked, or is connected to one that has.
    marked: BTreeMap<EntryId, Marked>,
    marked_bytes: usize,
    /// The exclusive or of the fingerprints of the entries in `marked`.
    version: u32,
    has_overflowed: bool,
    /// The keys of links and of former names.
    unsaved_keys: BTreeSet<Vec<u8>>,
    unsaved_marked: BTreeSet<EntryId>,
}

fn link_key(from: &EntryId, to: Option<&EntryId>) -> Vec<u8> {
    [LINK, &encode(from), &to.map(encode).unwrap_or_default()].concat()
}

impl LinkIndex {
    pub fn open(disk: &dyn Disk, role: Role, get: &dyn Fn(RecordId) -> Option<Record>) -> Self {
        let indexed: Option<bool> = disk.load(Table::Names, INDEXED);
        let mut index = Self {
            role,
            marked: BTreeMap::new(),
            marked_bytes: 0,
            version: 0,
            has_overflowed: indexed == Some(true),
            unsaved_keys: BTreeSet::new(),
            unsaved_marked: BTreeSet::new(),
        };
        disk.each(Table::Names, MARKED, |key, marked| decode(key).into_iter().for_each(|id| index.put(id, &marked)));
        index.unsaved_marked.clear();
        if indexed.is_none() {
            let mut found = Vec::new();
            disk.each(Table::Records, &[], |key, (_, record): (u32, Record)| {
                let mentions = RecordId::from_key(key).map(|id| Mentions::in_record(id, &record)).unwrap_or_default();
                if !mentions.links.is_empty() || !mentions.marked.is_empty() {
                    found.push(Mentions { names: Vec::new(), ..mentions });
                }
            });
            found.into_iter().for_each(|mentions| index.add(disk, mentions, get));
        }
        index
    }

    /// `get` gives a record as it was before these mentions, or with them.
    pub fn add(&mut self, disk: &dyn Disk, mentions: Mentions, get: &dyn Fn(RecordId) -> Option<Record>) {
        let mut reached = mentions.marked.clone();
        for (one, other) in mentions.links.into_iter().filter(|(one, other)| one != other) {
            self.unsaved_keys.extend([link_key(&one, Some(&other)), link_key(&other, Some(&one))]);
            if self.marked.contains_key(&one) || self.marked.contains_key(&other) {
                reached.extend([one, other]);
            }
        }
        while let Some(entry) = reached.pop() {
            if self.marked.contains_key(&entry) {
                continue;
            }
            let record = get(entry.record);
            let names = record.iter().flat_map(|record| Mentions::in_record(entry.record, record).names);
            let names = names.filter(|(bearer, _)| *bearer == entry);
            let former = self.former_names(disk, &entry);
            let names = names.map(|(_, name)| name).chain(former).take(MAX_NAMES).collect();
            let is_unidentified = record.is_none() && self.role != Role::Shelter && mentions.marked.contains(&entry);
            self.put(entry.clone(), &Marked { names, is_unidentified });
            if self.marked.contains_key(&entry) {
                reached.extend(self.rows_of(disk, &entry));
            }
        }
        for (entry, name) in mentions.names {
            if let Some(mut marked) = self.marked.get(&entry).filter(|it| it.names.len() < MAX_NAMES).cloned() {
                marked.names.insert(name.chars().take(MAX_NAME_CHARS).collect());
                self.put(entry, &Marked { is_unidentified: false, ..marked });
            }
        }
    }

    pub fn former_names(&self, disk: &dyn Disk, entry: &EntryId) -> BTreeSet<String> {
        self.keys_under(disk, &[FORMER_NAME, &encode(entry)].concat())
    }

    pub fn note_former_name(&mut self, entry: &EntryId, name: &str) {
        let name: String = name.chars().take(MAX_NAME_CHARS).collect();
        self.unsaved_keys.insert([FORMER_NAME, &encode(entry), &encode(&name)].concat());
    }

    pub fn forget_former_names(&mut self, disk: &mut dyn Disk, is_erased: impl Fn(&EntryId) -> bool) {
        self.flush(disk);
        let keys = disk.keys(Table::Names, FORMER_NAME);
        let erased = keys.iter().filter(|key| decode(&key[FORMER_NAME.len()..]).is_some_and(|entry| is_erased(&entry)));
        erased.for_each(|key| disk.delete(Table::Names, key));
    }

    /// Whether these mentions may change whom a mark covers.
    pub fn bears_on_marks(&self, mentions: &Mentions) -> bool {
        let linked = mentions.links.iter().flat_map(|(one, other)| [one, other]);
        let mut entries = linked.chain(mentions.names.iter().map(|(entry, _)| entry));
        !mentions.marked.is_empty() || entries.any(|entry| self.marked.contains_key(entry))
    }

    /// The whole of a record is here, so its marked entries have all the names that they will get.
    pub fn identify(&mut self, record: RecordId) {
        let in_record = self.marked.range(EntryId::from(record)..).take_while(|(id, _)| id.record == record);
        let in_record: Vec<_> = in_record.map(|(id, marked)| (id.clone(), marked.names.clone())).collect();
        for (entry, names) in in_record {
            self.put(entry, &Marked { names, is_unidentified: false });
        }
    }

    /// Stops counting any mark as lacking or unidentified.
    pub fn accept(&mut self) {
        self.unidentified().collect::<Vec<_>>().into_iter().for_each(|record| self.identify(record));
        self.has_overflowed = false;
    }

    fn put(&mut self, entry: EntryId, marked: &Marked) {
        let old = self.marked.get(&entry);
        if old == Some(marked) {
            return;
        }
        let size = |marked: &Marked| encode(&(&entry, marked)).len();
        let bytes = self.marked_bytes + size(marked) - old.map_or(0, size);
        if self.role != Role::Shelter && bytes > MAX_MARKED_BYTES {
            self.has_overflowed = true;
            return;
        }
        for changed in old.into_iter().chain([marked]) {
            let [a, b, c, d, ..] = fingerprint(&(&entry, changed));
            self.version ^= u32::from_le_bytes([a, b, c, d]);
        }
        self.marked_bytes = bytes;
        self.unsaved_marked.insert(entry.clone());
        self.marked.insert(entry, marked.clone());
    }

    /// A link to an import's key is given as links to the other entries that have that key.
    pub fn linked_to(&self, disk: &dyn Disk, entry: &EntryId) -> BTreeSet<EntryId> {
        let (keys, mut linked): (BTreeSet<_>, _) = self.rows_of(disk, entry).into_iter().partition(EntryId::is_a_key);
        linked.extend(keys.iter().flat_map(|key| self.rows_of(disk, key)).filter(|twin| twin != entry));
        linked
    }

    fn rows_of(&self, disk: &dyn Disk, entry: &EntryId) -> BTreeSet<EntryId> {
        self.keys_under(disk, &link_key(entry, None))
    }

    /// What follows the prefix in each key that has it, saved or not.
    fn keys_under<T: Ord + serde::de::DeserializeOwned>(&self, disk: &dyn Disk, prefix: &[u8]) -> BTreeSet<T> {
        let saved = disk.keys(Table::Names, prefix);
        let unsaved = self.unsaved_keys.range(prefix.to_vec()..).take_while(|key| key.starts_with(prefix));
        saved.iter().chain(unsaved).filter_map(|key| decode(&key[prefix.len()..])).collect()
    }

    pub fn version(&self) -> u32 {
        self.version
    }

    pub fn marked(&self) -> Vec<MarkedEntry> {
        let listed =
            |(entry, marked): (&EntryId, &Marked)| MarkedEntry { entry: entry.clone(), names: marked.names.clone() };
        self.marked.iter().map(listed).collect()
    }

    pub fn marked_bytes(&self) -> usize {
        self.marked_bytes
    }

    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// The records that have a mark on somebody whose name is not known here.
    pub fn unidentified(&self) -> impl Iterator<Item = RecordId> {
        self.marked.iter().filter(|(_, marked)| marked.is_unidentified).map(|(entry, _)| entry.record)
    }

    pub fn flush(&mut self, disk: &mut dyn Disk) {
        for entry in std::mem::take(&mut self.unsaved_marked) {
            disk.save(Table::Names, &[MARKED, &encode(&entry)].concat(), &self.marked[&entry]);
        }
        for key in std::mem::take(&mut self.unsaved_keys) {
            // A small device's index has only what fits, as for records.
            if self.role == Role::Shelter || Budget::of(disk).has_room_to_index(key.len() as u64) {
                disk.put(Table::Names, &key, &[0]);
            }
        }
        if disk.load(Table::Names, INDEXED) != Some(self.has_overflowed) {
            disk.save(Table::Names, INDEXED, &self.has_overflowed);
        }
    }

    /// Forgets the links and former names of records that have been trimmed, and whichever others do not fit in `bytes`.
    pub fn trim(&mut self, disk: &mut dyn Disk, mut bytes: u64, has: &dyn Fn(&dyn Disk, RecordId) -> bool) {
        self.flush(disk);
        for key in [LINK, FORMER_NAME].map(|letter| disk.keys(Table::Names, letter)).concat() {
            let is_wanted = decode::<EntryId>(&key[1..])
                .is_some_and(|from| self.marked.contains_key(&from) || has(disk, from.record));
            match bytes.checked_sub(key.len() as u64).filter(|_| is_wanted) {
                Some(left) => bytes = left,
                None => disk.delete(Table::Names, &key),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_record::{About, Draft, Kind, Target, Timestamp};
    use serde_json::{Value, json};

    use super::*;

    fn id(seq: u32) -> RecordId {
        RecordId { seq, ..RecordId::default() }
    }

    fn update(seq: u32, target: Target, fields: Value) -> Update {
        let draft = Draft { set: serde_json::from_value(fields).unwrap(), ..Draft::default() };
        draft.into_update(id(seq), Timestamp(0), target, &Record::default()).unwrap().0
    }

    /// A marked report, and a sighting about it under another name.
    fn report_and_alias() -> [Update; 2] {
        let create = |kind, about| Target::Create { kind, about };
        [
            update(1, create(Kind::Person, None), json!({ "name": "Mariam Haddad", "withheld": true })),
            update(
                2,
                create(Kind::Sighting, Some(About { record: id(1), seen: true })),
                json!({ "name": "Sara Lind" }),
            ),
        ]
    }

    fn names(index: &LinkIndex) -> Vec<String> {
        index.marked().into_iter().flat_map(|marked| marked.names).collect()
    }

    #[test]
    fn a_mark_outlasts_its_record_and_a_restart() {
        let mut disk = MemoryDisk::new(1 << 20);
        let mut index = LinkIndex::open(&disk, Role::Handheld, &|_| None);
        report_and_alias().iter().for_each(|update| index.add(&disk, Mentions::in_update(update), &|_| None));
        index.trim(&mut disk, 0, &|_, _| false);
        let reopened = LinkIndex::open(&disk, Role::Handheld, &|_| None);
        assert_eq!(names(&reopened), ["Mariam Haddad", "Sara Lind"]);
        assert_eq!((reopened.version(), reopened.unidentified().count()), (index.version(), 0));
    }

    #[test]
    fn a_mark_on_a_record_that_has_been_dropped_is_unidentified_unless_it_brings_the_name() {
        let disk = MemoryDisk::new(1 << 20);
        let mut index = LinkIndex::open(&disk, Role::Handheld, &|_| None);
        let bare = update(8, Target::Edit(id(1)), json!({ "withheld": true }));
        let named = update(9, Target::Edit(id(2)), json!({ "withheld": true, WITHHELD_AS: ["Sara Lind"] }));
        [bare, named].iter().for_each(|update| index.add(&disk, Mentions::in_update(update), &|_| None));
        assert_eq!((index.unidentified().collect(), names(&index)), (vec![id(1)], vec!["Sara Lind".to_owned()]));
    }

    #[test]
    fn a_store_from_before_the_index_is_indexed_when_it_is_opened() {
        let mut disk = MemoryDisk::new(1 << 20);
        for update in report_and_alias() {
            let mut record = Record::default();
            record.apply(&update);
            disk.save(Table::Records, &update.id.to_key(), &(0u32, record));
        }
        let get = |id: RecordId| disk.load(Table::Records, &id.to_key()).map(|(_, record): (u32, Record)| record);
        let index = LinkIndex::open(&disk, Role::Shelter, &get);
        assert_eq!(names(&index), ["Mariam Haddad", "Sara Lind"]);
        assert_eq!(index.linked_to(&disk, &id(1).into()), [id(2).into()].into());
    }
}

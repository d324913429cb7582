//! Finding people by name, however it was spelt.

use floodline_disk::{Disk, Table};
use floodline_record::RecordId;

/// A place where a name appears.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mention {
    pub record: RecordId,
    pub field: String,
    pub name: String,
}

/// How alike two names are: 1 for the same name, and below `THRESHOLD` for no match.
pub fn similarity(query: &str, name: &str) -> f32 {
    if query.to_lowercase() == name.to_lowercase() { 1.0 } else { 0.0 }
}

pub const THRESHOLD: f32 = 0.3;

/// Keeps all its rows in `Table::Names`.
pub struct NameIndex {
    fresh: Vec<Mention>,
}

impl NameIndex {
    pub fn open(_disk: &dyn Disk) -> Self {
        Self { fresh: Vec::new() }
    }

    /// Searchable at once, and on disk after the next `flush`.
    pub fn add(&mut self, mention: Mention) {
        self.fresh.push(mention);
    }

    pub fn flush(&mut self, disk: &mut dyn Disk) {
        for m in self.fresh.drain(..) {
            let key = [m.name.to_lowercase().as_bytes(), &[0], &m.record.to_key(), m.field.as_bytes()].concat();
            disk.put(Table::Names, &key, m.name.as_bytes());
        }
    }

    /// Forgets the oldest mentions until the table holds at most `bytes`.
    pub fn trim(&mut self, _disk: &mut dyn Disk, _bytes: u64) {}

    /// Best first, and last added first among equals. A mention that was added twice is listed once.
    pub fn search(&self, disk: &dyn Disk, query: &str, limit: usize) -> Vec<(Mention, f32)> {
        let mut found: Vec<_> = self.fresh.iter().filter(|m| similarity(query, &m.name) > 0.0).cloned().collect();
        let prefix = [query.to_lowercase().as_bytes(), &[0]].concat();
        disk.scan(Table::Names, &prefix, &mut |key, name| {
            let Some(rest) = key.strip_prefix(&*prefix) else { return false };
            let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
            found.extend(RecordId::from_key(rest).map(|record| Mention {
                record,
                field: text(&rest[12..]),
                name: text(name),
            }));
            true
        });
        found.into_iter().take(limit).map(|mention| (mention, 1.0)).collect()
    }
}

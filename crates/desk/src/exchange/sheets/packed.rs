//! A whole file's plan. All of it is made before anything is written, and the import then carries out these very decisions.

use std::collections::BTreeSet;

use super::plan::{Decision, Write};
use crate::exchange::Fate;

#[derive(Default)]
pub struct Plan {
    /// Each decision without its write, and that write as JSON, which takes far less memory.
    rows: Vec<(Decision, Option<Box<[u8]>>)>,
    digest: blake3::Hasher,
}

impl Plan {
    /// Notes something else on which the plan depends, such as the file.
    pub fn depends_on(&mut self, bytes: impl AsRef<[u8]>) {
        self.digest.update(blake3::hash(bytes.as_ref()).as_bytes());
    }

    pub fn push(&mut self, mut decision: Decision) {
        let write = decision.write.take();
        // The values follow from the file, but for the time of the import, which is in some of them.
        let target = match &write {
            Some(Write::Create(kind, fields)) => format!("{kind:?} {:?}", fields.keys()),
            Some(Write::Edit(record, it)) => format!("{record} {:?} {:?} {:?}", it.set.keys(), it.unset, it.seen),
            Some(Write::CheckIn { roster, fields, .. }) => format!("{roster:?} {:?}", fields.keys()),
            None => String::new(),
        };
        self.depends_on(format!("{decision:?} {target}"));
        self.rows.push((decision, write.map(|write| serde_json::to_vec(&write).expect("a write is JSON").into())));
    }

    /// Two plans with one digest do the same to the same records.
    pub fn digest(&self) -> String {
        self.digest.finalize().to_hex()[..16].into()
    }

    /// The lines of the rows with some fates. A row that is at fault has none.
    pub fn lines(&self, is_wanted: impl Fn(Option<Fate>) -> bool) -> BTreeSet<u64> {
        let decisions = self.rows.iter().map(|(decision, _)| decision);
        decisions.filter(|it| is_wanted(it.fate.as_ref().ok().copied())).map(|it| it.line).collect()
    }

    pub fn into_decisions(self) -> impl Iterator<Item = Decision> {
        let unpack = |json: Box<[u8]>| serde_json::from_slice(&json).expect("a packed write unpacks");
        self.rows.into_iter().map(move |(decision, write)| Decision { write: write.map(unpack), ..decision })
    }
}

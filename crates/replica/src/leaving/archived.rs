//! What a device holds that an archive lacks.

use std::collections::BTreeSet;

use floodline_api::{ErasureId, ErasureState};
use floodline_disk::Table;
use floodline_fleet::Role;
use floodline_record::{DeviceId, Record, RecordId, UpdateId};
use serde::{Deserialize, Serialize};

use super::{Item, Items, Leaving, contents_of};
use crate::audit::Contents;
use crate::bodies::addenda;
use crate::inventory::{Location, SharedKey};
use crate::membership::rulings::Ruled;
use crate::storage::rows::Rows;
use crate::version::HighWaterMarks;

/// What an archive accounts for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Archived {
    /// The last update of each writer. Its earlier ones are in the archive too.
    pub through: Vec<UpdateId>,
    /// Writes that no log has, and that the archive lists one by one.
    pub singly: BTreeSet<UpdateId>,
    /// The updates whose texts it lacks.
    pub missing_texts: BTreeSet<UpdateId>,
    /// Release 0.3.0 checks a signature on just the fields above, so these are encoded and signed apart.
    #[serde(skip)]
    pub rulings: ArchivedRulings,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchivedRulings {
    pub final_erasures: BTreeSet<ErasureId>,
    pub undone_erasures: BTreeSet<ErasureId>,
    /// As [`Leaving::revocations`]. An archive of release 0.3.0 does not say.
    pub revocations: Option<BTreeSet<DeviceId>>,
}

/// A device beside an archive.
struct Comparison<'a> {
    device: &'a Leaving<'a>,
    archived: &'a Archived,
    heads: HighWaterMarks,
}

impl Leaving<'_> {
    /// What an archive that is begun now has as [`Archived::through`]. Nothing if a repair has left holes in the log.
    pub fn through(&self) -> Option<Vec<UpdateId>> {
        (!self.inventory.holes.has_any()).then(|| self.inventory.log.heads().lasts().collect())
    }

    pub fn annulled_rulings(&self) -> &BTreeSet<Ruled> {
        self.inventory.membership.verdicts.annulled()
    }

    /// The devices whose revocation this one has heard of, even if it has been undone.
    pub fn revocations(&self) -> BTreeSet<DeviceId> {
        let verdicts = &self.inventory.membership.verdicts;
        let undone =
            self.annulled_rulings().iter().filter_map(|it| it.ruling.against().filter(|&(_, revoked)| revoked));
        undone.map(|(device, _)| device).chain(verdicts.revoked().iter().copied()).collect()
    }

    pub(super) fn not_in(&self, archived: &Archived) -> Items {
        let mut heads = HighWaterMarks::default();
        archived.through.iter().for_each(|&last| heads.add(last));
        let it = Comparison { device: self, archived, heads };
        it.erasures().chain(it.revocations()).chain(it.copies()).chain(it.addenda()).chain(it.records()).collect()
    }
}

/// Those that a merged record names. Each implies its writer's earlier ones.
fn updates_in(id: RecordId, record: &Record) -> impl Iterator<Item = UpdateId> {
    let values = record.fields.values().flat_map(|field| &field.values).map(|value| value.by);
    let edits = record.last_edits().into_iter().chain(record.valueless.as_deref()).flatten().copied();
    values.chain(edits).chain(record.founder(id))
}

impl Comparison<'_> {
    fn has(&self, update: UpdateId) -> bool {
        self.heads.has(update)
            || self.archived.singly.contains(&update)
            || self.device.stranded.stand_in_for(update).is_some_and(|it| self.heads.has(it))
    }

    fn lacks_text(&self, update: UpdateId) -> bool {
        !self.has(update) || self.archived.missing_texts.contains(&update)
    }

    /// Nothing of such a record belongs in the archive, which must have the erasure itself.
    fn is_erased(&self, record: RecordId) -> bool {
        self.device.inventory.membership.erasures.condemned.get().takes_record(record)
    }

    /// The archive has whole a person whom each of these erases, or may yet erase.
    fn erasures(&self) -> impl Iterator<Item = Item> {
        let ArchivedRulings { final_erasures, undone_erasures, .. } = &self.archived.rulings;
        let lacked = self.device.inventory.membership.erasures.iter().filter(|(id, case)| match case.state() {
            ErasureState::Undone => false,
            ErasureState::Final => !final_erasures.contains(id),
            ErasureState::Ordered | ErasureState::Confirmed => {
                !final_erasures.contains(id) && !undone_erasures.contains(id)
            }
        });
        lacked.map(|(id, _)| Item::Erasure(id))
    }

    /// The archive does not flag what these devices wrote, or what a shelter's volunteers did.
    fn revocations(&self) -> impl Iterator<Item = Item> {
        let (membership, Archived { singly, rulings, .. }) = (self.device.inventory.membership, self.archived);
        let lacked = membership.verdicts.revoked().iter().copied().filter(move |&device| {
            let has_written = self.heads.highest(device) > 0 || singly.iter().any(|it| it.writer.device == device);
            rulings.revocations.as_ref().is_some_and(|known| !known.contains(&device))
                && (has_written || membership.get(device).is_some_and(|it| it.role == Role::Shelter))
        });
        lacked.map(Item::RulingOn)
    }

    fn copies(&self) -> impl Iterator<Item = Item> {
        let inventory = self.device.inventory;
        let copies = std::iter::successors(inventory.next(Location::START), move |(at, _)| {
            inventory.next(at.clone().successor())
        });
        copies.flat_map(|(_, content)| {
            let Some(Contents { summaries, bodies, .. }) = contents_of(content) else { return vec![Item::Undecodable] };
            let writes = summaries.iter().filter(|it| !self.has(it.id) && !self.is_erased(it.record()));
            let texts = bodies.iter().map(|&(id, _)| id).filter(|&id| self.lacks_text(id));
            writes.map(|it| Item::Write(it.record())).chain(texts.map(Item::Text)).collect()
        })
    }

    fn addenda(&self) -> impl Iterator<Item = Item> {
        let disk = self.device.inventory.disk;
        let rows = disk.keys(Table::Answers, SharedKey::ADDENDA).into_iter();
        let texts = rows.filter_map(|key| disk.get(Table::Answers, &key)).flat_map(|row| addenda::texts_in(&row));
        texts.map(|(id, _)| id).filter(|&id| self.lacks_text(id)).map(Item::Text)
    }

    fn lacks_part_of(&self, id: RecordId, record: &Record) -> bool {
        !self.is_erased(id) && updates_in(id, record).any(|update| !self.has(update))
    }

    /// A cache or an index may have records whose signed writes were never on this device, or no longer are.
    fn records(&self) -> impl Iterator<Item = Item> {
        let (cache, disk) = (self.device.cache, self.device.inventory.disk);
        let index = self.device.stranded.local.log.index();
        let cached = cache.with_leases().filter(move |&id| {
            let is_needed = |record: &Record| {
                let texts = record.bodies();
                cache.body_ids(disk, id).into_iter().any(|it| texts.contains_key(&it) && self.lacks_text(it))
            };
            cache.get(disk, id).is_some_and(|record| self.lacks_part_of(id, &record) || is_needed(&record))
        });
        // The disk is in use during this walk, so stand-ins are looked for afterwards.
        let indexed = index.find(disk, |id, record| !updates_in(id, record).all(|it| self.heads.has(it)));
        let indexed = indexed
            .into_iter()
            .filter(move |&id| index.get(disk, id).is_some_and(|record| self.lacks_part_of(id, &record)));
        cached.chain(indexed).map(Item::Shown)
    }
}

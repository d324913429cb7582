//! Format 7 wrote stranded writes again with no markers, so only their writer knows of those stand-ins. A shelter that
//! holds the originals back would have them written a third time, and their amounts would count twice.
//!
//! The writer names each stand-in in a *late marker* at its first start. That may never reach a shelter, so a shelter
//! also refuses to write again a held-back write that its device seems to have repeated, and leaves it to a person.

use floodline_api::{Edit, Refusal};
use floodline_disk::{Disk, Table};
use floodline_fleet::{Claims, Role};
use floodline_record::{RecordId, Update, UpdateId, late_marker};
use serde::{Deserialize, Serialize};

use crate::hub::{StandIns, Waiting};
use crate::log::Log;
use crate::member::{LocalView, Settled};
use crate::storage::rows::Rows;
use crate::storage::stored_write::StoredWrite;

/// In `Table::Retries`, which outlives a repair, followed by the original's id. It has an `Unmarked`.
const UNMARKED: &[u8] = b"unmarked ";
/// In that table on a shelter, followed by a held-back write's id. It has the id of the write that looks like its stand-in.
const LOOKALIKE: &[u8] = b"lookalike ";

#[derive(Serialize, Deserialize)]
struct Unmarked {
    record: RecordId,
    stand_in: UpdateId,
    /// The late marker, once it has been written.
    marker: Option<UpdateId>,
}

fn key(prefix: &[u8], id: UpdateId) -> Vec<u8> {
    [prefix, &id.to_key()].concat()
}

pub(super) fn find_unmarked_stand_ins(disk: &mut dyn Disk, me: &Claims) {
    let mut own_writes = Vec::new();
    disk.each(Table::Outbox, &[], |_, StoredWrite(handed, _)| own_writes.push(handed.write.update.id));
    for original in own_writes {
        if let Some(unmarked) = written_again_in_format_7(disk, original)
            && disk.get(Table::Retries, &key(UNMARKED, original)).is_none()
        {
            disk.save(Table::Retries, &key(UNMARKED, original), &unmarked);
        }
    }
    if me.role == Role::Shelter {
        note_lookalikes(disk);
    }
}

/// A stand-in has the retry key `stranded ID`. Later formats end a key's row with a digest.
fn written_again_in_format_7(disk: &dyn Disk, original: UpdateId) -> Option<Unmarked> {
    let hash = blake3::hash(format!("stranded {original}").as_bytes());
    let row = disk.get(Table::Retries, &[b"k", &hash.as_bytes()[..12]].concat())?;
    let ((record, stand_in, _), digest) =
        postcard::take_from_bytes::<(RecordId, UpdateId, Vec<UpdateId>)>(&row).ok()?;
    digest.is_empty().then_some(Unmarked { record, stand_in, marker: None })
}

/// A later write of a device is usually held back behind the earlier one. So this is in the log only after a repair.
fn looks_like_a_stand_in(update: &Update, original: &Update) -> bool {
    let changes =
        |update: &'_ Update| Vec::from_iter(update.changes.iter().map(|it| (it.field.clone(), it.action.clone())));
    update.id.writer.device == original.id.writer.device
        && update.id.writer != original.id.writer
        && update.at >= original.at
        && changes(update) == changes(original)
}

fn note_lookalikes(disk: &mut dyn Disk) {
    let mut held_back = Vec::new();
    disk.scan(Table::Waiting, &[], &mut |_, row| {
        held_back.extend(Waiting::decode(row).map(|handed| handed.write.update));
        true
    });
    if held_back.is_empty() {
        return;
    }
    let log = Log::open(disk);
    let is_lookalike = |update: &Update| held_back.iter().any(|original| looks_like_a_stand_in(update, original));
    for update in log.since(disk, log.floor(), is_lookalike).unwrap_or_default() {
        for original in held_back.iter().filter(|original| looks_like_a_stand_in(&update, original)) {
            disk.save(Table::Retries, &key(LOOKALIKE, original.id), &update.id);
        }
    }
}

/// Refuses to have a held-back write written again if its own device may have done that already, in format 7.
pub(crate) fn check_not_written_again(disk: &dyn Disk, original: UpdateId) -> Result<(), Refusal> {
    match disk.load::<UpdateId>(Table::Retries, &key(LOOKALIKE, original)) {
        Some(lookalike) => Err(Refusal::Invalid(format!(
            "its device later made the same changes in {lookalike}, and an earlier release did not say whether that was \
             this write again: bring that device in range, or check the record and enter by hand what it lacks"
        ))),
        None => Ok(()),
    }
}

/// A marker that is still to be written. It is a signed write, so it cannot be a step of the migration.
pub(crate) struct LateMarker {
    original: UpdateId,
    unmarked: Unmarked,
}

impl LateMarker {
    pub fn all(disk: &dyn Disk) -> Vec<Self> {
        let mut all = Vec::new();
        disk.each(Table::Retries, UNMARKED, |key, unmarked| {
            all.extend(UpdateId::from_key(key).map(|original| Self { original, unmarked }))
        });
        all
    }

    /// The edit that writes it, if it is due.
    pub fn edit(&self, local: LocalView, stand_ins: &StandIns) -> Option<(RecordId, Edit)> {
        let (original, unmarked) = (self.original, &self.unmarked);
        let has_survived = |id| local.heads().has(id) || local.outbox.get(id).is_some() || Settled::has(local.disk, id);
        let is_marked = unmarked.marker.is_some_and(has_survived) || stand_ins.get(original).is_some();
        // If later damage has taken the stand-in, a shelter's ruling is needed after all.
        let is_due = !is_marked && has_survived(unmarked.stand_in) && !local.heads().has(original);
        let handed = local.outbox.handed(local.disk, original).filter(|_| is_due)?;
        Some((
            unmarked.record,
            Edit { set: [late_marker(&handed.write.update, unmarked.stand_in)].into(), ..Edit::default() },
        ))
    }

    pub fn note_written(self, disk: &mut dyn Disk, stand_ins: &mut StandIns, marker: UpdateId) {
        stand_ins.note(disk, self.original, self.unmarked.stand_in);
        disk.save(Table::Retries, &key(UNMARKED, self.original), &Unmarked { marker: Some(marker), ..self.unmarked });
    }
}

//! Signing again the part of a device's own log that release 0.3.0 made unfit to send.
//!
//! That release could place an own write with [a repeated note](Update::without_repeated_notes). No other log took the write,
//! nor any later position of its stream, so the device may still change them. Every id and position stays as it is, because
//! later writes depend on them under their writers' signatures. Only the note goes, and the hashes that follow from it change.

use std::collections::{BTreeMap, BTreeSet};

use floodline_context::rows::{Rows, decode, encode};
use floodline_context::version::{Position, Span};
use floodline_disk::{Disk, Table};
use floodline_fleet::Enrolment;
use floodline_record::{Coder, RecordId, Update, pack_adaptive, unpack, unpack_unchecked};

use super::{Chain, Entry, ItemRow, Proof, Runs, Sealed, StreamProof, Write};

impl Write {
    /// This device's own write without its repeated notes, under the same past. Nothing if it has none.
    pub fn mended(&self, me: &Enrolment) -> Option<Self> {
        let (update, before) = (self.update.without_repeated_notes()?, self.proof.before);
        let proof =
            Proof::of_writes(&me.secret, before, (update.id, before.written(&update)), self.proof.past().cloned());
        Some(Self { update, body: self.body.clone(), proof })
    }
}

/// A segment or a loose entry that this device has placed.
struct OwnItem {
    table: Table,
    key: Vec<u8>,
    span: Span,
    proof: StreamProof,
    /// It has a repeated note, or is packed as such an update would be.
    may_be_malformed: bool,
}

/// In the order of their positions. Segments that a repair has set aside are included.
fn own_items(disk: &dyn Disk, me: &Enrolment) -> Vec<OwnItem> {
    let (mut items, device) = (Vec::new(), me.certificate.claims.device);
    disk.each(Table::Segments, &[], |key, Sealed { span, proof, packed, form, .. }| {
        if span.stream.0.device == device && form.is_whole() {
            let may_be_malformed = Coder::digests_of(&packed).is_none();
            items.push(OwnItem { table: Table::Segments, key: key.to_vec(), span, proof, may_be_malformed });
        }
    });
    disk.each(Table::Loose, &[], |key, Entry { write, position, proof, .. }| {
        if position.stream.0.device == device {
            let (span, may_be_malformed) = (position.into(), !write.update.is_well_formed());
            items.push(OwnItem { table: Table::Loose, key: key.to_vec(), span, proof, may_be_malformed });
        }
    });
    items.sort_by_key(|item| item.span);
    items
}

/// An item's new row, its new proof, and the stream's chain after it.
type Resigned = (Vec<u8>, StreamProof, Chain);

fn resign_entry(row: &[u8], before: Chain, me: &Enrolment) -> Option<Resigned> {
    let mut entry: Entry = decode(row)?;
    entry.write = entry.write.mended(me).unwrap_or(entry.write);
    let head = before.placed(&entry.needs, entry.write.head());
    entry.proof = Proof::of_positions(&me.secret, before, entry.position, head);
    Some((encode(&entry), entry.proof, head))
}

fn resign_segment(row: &[u8], before: Chain, me: &Enrolment) -> Option<Resigned> {
    let mut sealed: Sealed = decode(row)?;
    let mut updates = unpack(&sealed.packed).or_else(|_| unpack_unchecked(&sealed.packed)).ok()?;
    let (mut numbers, mut chains) = (Runs::default(), Vec::from_iter(sealed.runs.iter().map(|run| run.before)));
    // Each run that has changed, with its last update and its head.
    let (mut heads, mut changed) = (Vec::new(), BTreeMap::new());
    for update in &mut updates {
        let (run, mended) = (numbers.of(update.id), Update::without_repeated_notes(update));
        let has_changed = mended.map(|mended| *update = mended).is_some() || changed.contains_key(&run);
        let head = chains.get(run)?.written(update);
        chains[run] = head.as_previous();
        heads.push(head);
        if has_changed {
            changed.insert(run, (update.id, head));
        }
    }
    if !changed.is_empty() {
        sealed.packed = pack_adaptive(&updates);
    }
    for (run, last) in changed {
        let proof = &mut sealed.runs[run];
        *proof = Proof::of_writes(&me.secret, proof.before, last, proof.past().cloned());
    }
    let head = before.after(&sealed.needs, &heads);
    sealed.proof = Proof::of_positions(&me.secret, before, sealed.span.end(), head);
    Some((encode(&sealed), sealed.proof, head))
}

/// The records that are written to in those of this device's own segments that do not open until they are mended.
pub fn records_in_malformed_segments(disk: &dyn Disk, me: &Enrolment) -> BTreeSet<RecordId> {
    let segments = own_items(disk, me).into_iter().filter(|it| it.table == Table::Segments && it.may_be_malformed);
    let packs =
        segments.filter_map(|it| disk.load::<Sealed>(it.table, &it.key)).filter(|it| unpack(&it.packed).is_err());
    packs.filter_map(|it| unpack_unchecked(&it.packed).ok()).flatten().map(|update| update.record()).collect()
}

/// Mends this device's own streams until it has rewritten `most_bytes`, and returns whether it stopped for that reason.
///
/// It keeps no note of its progress. Where a call has stopped, an item no longer goes on from the one before it, and the
/// next call begins there.
pub fn resign_own_streams(disk: &mut dyn Disk, me: &Enrolment, most_bytes: u64) -> bool {
    let (mut items, mut rewritten) = (own_items(disk, me), 0);
    for at in 0..items.len() {
        let OwnItem { table, ref key, span, proof, may_be_malformed } = items[at];
        let end = Position { stream: span.stream, n: span.first - 1 };
        let previous = items[..at].last().filter(|previous| previous.span.end() == end);
        let follows = |it: &OwnItem| it.proof.is_on_positions(me.certificate.claims.signing_key, end, proof.before);
        let resign = |item: &OwnItem, before| {
            let row = disk.get(item.table, &item.key)?;
            let resigned = if item.table == Table::Loose { resign_entry } else { resign_segment }(&row, before, me)?;
            Some((resigned.0 != row, resigned))
        };
        let head = previous.filter(|it| !follows(it)).and_then(|it| resign(it, it.proof.before));
        let before = head.map_or(proof.before, |(_, (.., head))| head);
        if !may_be_malformed && before == proof.before {
            continue;
        }
        let Some((true, (row, proof, _))) = resign(&items[at], before) else { continue };
        disk.put(table, key, &row);
        if let Some(mut item_row) = disk.load::<ItemRow>(Table::Items, key) {
            item_row.item.bytes = row.len() as u32;
            disk.save(Table::Items, key, &item_row);
        }
        (items[at].proof, rewritten) = (proof, rewritten + row.len() as u64);
        if rewritten >= most_bytes {
            return true;
        }
    }
    false
}

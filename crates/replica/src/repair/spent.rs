//! Orphans that a drive can do without.
//!
//! The gap before an orphan may never be filled. A drive that has it then cannot be taken whole, and whoever takes it doubts
//! their marks of "do not disclose". So the orphans stay off drives once all their writes are in the log in another form.
//! A bundle that has outlived its segment does go on drives, as a piece that a taker may do without.

use floodline_record::Update;

use super::Orphans;
use crate::bodies::BodyStore;
use crate::client::StrandedWrites;
use crate::custody::holdings::BodyRange;
use crate::inventory::Content;
use crate::log::Log;
use crate::log::write_proofs::segment_at;

/// Whether this copy is an orphan, and every orphan's writes have been placed again whole, or written again.
pub(crate) fn is_spent(content: &Content, orphans: &Orphans, stranded: StrandedWrites, bodies: &BodyStore) -> bool {
    let (disk, log) = (stranded.local.disk, stranded.local.log);
    let span = match content {
        Content::Segment(span, _) => *span,
        Content::Bundle(body_range, _) => body_range.span,
        _ => return false,
    };
    let is_in_log = |update: &Update| {
        stranded.stand_in_for(update.id).is_some_and(|stand_in| log.heads().has(stand_in))
            || (log.heads().has(update.id) && (update.body.is_none() || bodies.has_body(disk, update.id)))
    };
    orphans.spans().any(|orphan| orphan.overlaps(span))
        && log.vector().get(span.stream) < span.first
        && orphans
            .segments()
            .all(|(offset, _)| segment_at(disk, offset).is_some_and(|it| it.updates.iter().all(|it| is_in_log(it))))
}

/// Whether this bundle is an orphan whose summaries are neither in the log nor among the orphans.
pub(crate) fn has_lost_segment(bundle: BodyRange, orphans: &Orphans, log: &Log) -> bool {
    orphans.bundles.contains(&bundle)
        && !log.retains(bundle.span)
        && !orphans.spans().any(|orphan| orphan.overlaps(bundle.span))
}

#[cfg(test)]
mod tests {
    use floodline_disk::Table;
    use floodline_fleet::Role::Shelter;
    use floodline_record::RecordId;
    use serde_json::json;

    use crate::storage::rows::Rows;
    use crate::sync::drives::segment_in;
    use crate::testbed::{Testbed, doubt_about_marks};
    use crate::{Freight, Millis, Source, Unloaded};

    const DAMAGED: usize = 0;
    const TAKER: usize = 1;

    /// Makes a report with a text, and loses all of it but its bundles. Returns the segments from before the damage too.
    fn lose_a_segment(bed: &mut Testbed) -> (RecordId, Vec<Freight>) {
        let report = bed.create(DAMAGED, json!({ "name": "Bo Chen", "text": "Seen at the bridge. ".repeat(100) }));
        bed.wait(Millis::seconds(5));
        let mut segments = bed.fill_drive(DAMAGED);
        segments.retain(|piece| segment_in(&bed.devices[DAMAGED].membership, piece).is_some());
        let disk = &bed.devices[DAMAGED].cx.disk;
        let lost = [Table::Outbox, Table::Segments].map(|table| (table, disk.keys(table, &[]).pop()));
        bed.repair(DAMAGED, |table, key| table == Table::Parity || lost.contains(&(table, Some(key.to_vec()))));
        bed.wait(Millis::minutes(1));
        let orphans = &bed.devices[DAMAGED].orphans;
        assert!(orphans.segments.is_empty() && !orphans.bundles.is_empty());
        (report, segments)
    }

    #[test]
    fn a_drive_is_taken_whole_though_bundles_have_outlived_their_segment() {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let ana = bed.create(DAMAGED, json!({ "name": "Ana Ruiz" }));
        bed.wait(Millis::seconds(5));
        bed.devices[DAMAGED].seal_all();
        lose_a_segment(&mut bed);
        let drive = bed.fill_drive(DAMAGED);
        let left = Unloaded { new: 0, ..bed.take_drive(TAKER, &drive, Source::Trusted) };
        assert_eq!(left, Unloaded::default());
        assert!(bed.read(TAKER, ana).is_some());
        assert_eq!(doubt_about_marks(&mut bed.devices[TAKER]), None);
    }

    #[test]
    fn a_bundle_that_outlived_its_segment_still_brings_its_text_if_the_segment_is_later_on_the_drive() {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let (report, segments) = lose_a_segment(&mut bed);
        let drive = [bed.fill_drive(DAMAGED), segments].concat();
        assert_eq!(bed.take_drive(TAKER, &drive, Source::Trusted), Unloaded::default());
        let taker = &bed.devices[TAKER];
        assert!(taker.body_store.has_body(&*taker.cx.disk, report));
    }
}

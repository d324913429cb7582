//! Writes that are stuck in an orphan, because the segment before it is gone everywhere and their own signatures are too.
//!
//! Nothing that is left says what such a write depends on, so no log can take it. It is listed as stranded instead, and
//! a person can have it written again, as they can the device's own writes that follow a lost one.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::{Action, Body, Update, UpdateId};

use super::Orphans;
use crate::bodies::Bundle;
use crate::client::Seen;
use crate::log::write_proofs::{Pasts, segment_at};
use crate::log::{Offset, Segment};
use crate::storage::rows::{Rows, encode};

/// For each orphan, the writes that have no row in [`Pasts`]. It is kept so that `status` need not open any segment.
#[derive(Default)]
pub(super) struct Unsigned(BTreeMap<Offset, Vec<UpdateId>>);

impl Orphans {
    /// Looks for such writes once the device `is_long_blocked`. Until then a peer is likely to fill the gap.
    pub(super) fn find_unsigned(&mut self, disk: &dyn Disk, pasts: &Pasts, is_long_blocked: bool) {
        let Unsigned(found) = &mut self.unsigned;
        found.retain(|offset, _| is_long_blocked && self.segments.contains_key(offset));
        for (&offset, &(span, _)) in self.segments.iter().filter(|_| is_long_blocked) {
            found.entry(offset).or_insert_with(|| {
                let is_signed = |n| pasts.within(span).any(|row| (row.first..=row.last).contains(&n));
                let updates = segment_at(disk, offset).into_iter().flat_map(|segment| segment.updates);
                (span.first..).zip(updates).filter(|&(n, _)| !is_signed(n)).map(|(_, update)| update.id).collect()
            });
        }
    }

    /// Those writes in the order of the log that had them, each with its segment.
    pub fn unsigned(&self) -> impl Iterator<Item = (UpdateId, Offset)> + '_ {
        self.unsigned.0.iter().flat_map(|(&offset, ids)| ids.iter().map(move |&id| (id, offset)))
    }

    /// One of them, with all that its writer may have seen. If its body is lost, it comes without its long values.
    pub fn load_unsigned(&self, disk: &dyn Disk, id: UpdateId, offset: Offset) -> Option<(Update, Option<Body>, Seen)> {
        let Segment { span, mut needs, updates, .. } = segment_at(disk, offset)?;
        let (n, update) = (span.first..).zip(updates).find(|(_, update)| update.id == id)?;
        let bundles = self.bundles().filter(|it| it.span.overlaps(span));
        let bundles = bundles.filter_map(|it| disk.load::<Bundle>(Table::Bundles, &encode(it))?.open());
        let body = bundles.flatten().find_map(|(by, body)| (by == id).then_some(body));
        let mut update = Update::clone(&update);
        update.changes.retain(|change| body.is_some() || !matches!(change.action, Action::SetLong(_)));
        needs.raise(span.stream, n - 1);
        Some((update, body, Seen::everything_in(&needs)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use floodline_api::{Reply, Request, StrandedWrite};
    use floodline_fleet::Role::{Shelter, Truck};
    use floodline_record::RecordId;
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::testbed::{Testbed, noise};

    const TRUCK: usize = 0;
    const FAR_DESK: usize = 1;
    const DROWNED: usize = 2;

    /// The truck alone has a camp's last two segments, and loses the first of them and the `lost` tables.
    /// Returns a supply that the second takes 30 from, and a sighting that it has.
    fn after_damage(lost: &[Table]) -> (Testbed, RecordId, RecordId) {
        let mut bed = Testbed::new(&[Truck, Shelter, Shelter]);
        let rice = bed.create(FAR_DESK, json!({ "quantity": 100 }));
        bed.meet(DROWNED, FAR_DESK);
        bed.meet(TRUCK, DROWNED);
        bed.create(DROWNED, json!({ "name": "Lost One" }));
        bed.meet(TRUCK, DROWNED);
        let gap = bed.devices[TRUCK].cx.disk.keys(Table::Segments, &[]).pop().unwrap();
        let ana = bed.create(DROWNED, json!({ "name": "Ana Ruiz", "text": noise(1, 2000) }));
        bed.edit(DROWNED, rice, json!({ "add": { "quantity": -30 } }));
        bed.meet(TRUCK, DROWNED);
        bed.repair(TRUCK, |table, key| lost.contains(&table) || (table == Table::Segments && key == gap));
        bed.wait(Millis::minutes(1));
        (bed, rice, ana)
    }

    fn pass_for_two_days(bed: &mut Testbed) {
        for _ in 0..6 {
            bed.meet(TRUCK, FAR_DESK);
            bed.skip(Millis::hours(8));
        }
        bed.wait(Millis::seconds(1));
    }

    /// The writes that `floodline stranded` lists. `status` must count those that are yet to be written again.
    fn stranded(bed: &mut Testbed) -> Vec<StrandedWrite> {
        let Reply::Stranded(list) = bed.ask(TRUCK, Request::Stranded { from: 0 }) else { panic!("no list") };
        let Reply::Status(status) = bed.ask(TRUCK, Request::Status) else { panic!("no status") };
        assert_eq!(status.stranded as usize, list.writes.iter().filter(|it| it.written_again.is_none()).count());
        list.writes
    }

    fn write_again(bed: &mut Testbed) {
        for write in stranded(bed) {
            bed.ask(TRUCK, write.into_request(&BTreeMap::new()));
        }
        bed.meet(TRUCK, FAR_DESK);
    }

    #[test]
    fn writes_that_have_lost_their_signatures_and_the_segment_before_them_can_be_written_again_and_count_once() {
        let (mut bed, rice, ana) = after_damage(&[Table::Pasts]);
        bed.meet(TRUCK, FAR_DESK);
        assert!(stranded(&mut bed).is_empty(), "they are listed while the gap may yet be filled");
        pass_for_two_days(&mut bed);
        assert_eq!((bed.read(FAR_DESK, ana), stranded(&mut bed).len()), (None, 2));

        bed.restart(TRUCK, false);
        bed.wait(Millis::seconds(1));
        write_again(&mut bed);
        assert!(stranded(&mut bed).iter().all(|write| write.written_again.is_some()));
        for has_camp_returned in [false, true] {
            if has_camp_returned {
                [DROWNED, FAR_DESK].into_iter().for_each(|desk| bed.meet(TRUCK, desk));
                assert!(stranded(&mut bed).is_empty());
            }
            assert_eq!(bed.read(FAR_DESK, ana).unwrap().value("text"), Some(&noise(1, 2000)));
            assert_eq!(bed.read(FAR_DESK, rice).unwrap().value("quantity"), Some(&json!(70)));
        }
    }

    #[test]
    fn such_a_write_keeps_its_name_if_its_text_is_lost_too() {
        let (mut bed, _, ana) = after_damage(&[Table::Pasts, Table::Bundles]);
        pass_for_two_days(&mut bed);
        write_again(&mut bed);
        let view = bed.read(FAR_DESK, ana).unwrap();
        assert_eq!((view.value("name"), view.value("text")), (Some(&json!("Ana Ruiz")), None));
    }

    #[test]
    fn writes_that_still_have_their_signatures_are_left_for_a_shelter_to_rule_on() {
        let (mut bed, ..) = after_damage(&[]);
        pass_for_two_days(&mut bed);
        assert!(stranded(&mut bed).is_empty());
        let Reply::Stranded(held) = bed.ask(FAR_DESK, Request::HeldBack { from: 0 }) else { panic!("no list") };
        assert_eq!(held.writes.len(), 2);
    }
}

//! The cursor of the feed of changes.
//!
//! It is a version vector: how far the follower has read each stream. A position means the same update on every disk,
//! whereas a log's own order and offsets change with a repair or a restore. So the shelter stores nothing for a cursor.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use floodline_api::Refusal;
use floodline_disk::Disk;
use floodline_fleet::PublicKey;
use floodline_record::RecordId;

use crate::log::Log;
use crate::storage::rows::{decode, encode, fingerprint};
use crate::storage::trailing::Trailing;
use crate::version::{Span, VersionVector};

#[derive(Default)]
pub(super) struct Cursor {
    read: VersionVector,
    /// A print of the erasures that the follower has been told of.
    pub erasures: Option<[u8; 8]>,
}

/// It catches a cursor that has been cut or mistyped, or is another fleet's. It need not stop a forger, who would only
/// mislead themselves.
fn checksum(fleet: &PublicKey, bytes: &[u8]) -> [u8; 8] {
    fingerprint(&("feed cursor 1", fleet, bytes))
}

impl Cursor {
    pub fn at_end_of(log: &Log) -> Self {
        Self { read: log.vector().clone(), erasures: None }
    }

    pub fn parse(text: &str, fleet: &PublicKey) -> Result<Self, Refusal> {
        let bytes = URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let checked = bytes.split_last_chunk().filter(|(body, sum)| checksum(fleet, body) == **sum);
        checked.and_then(|(body, _)| decode(body)).map(|(read, Trailing(erasures))| Self { read, erasures }).ok_or_else(
            || {
                Refusal::Invalid(
                    "that is not a cursor of this fleet: send the last one unchanged, or none to start".into(),
                )
            },
        )
    }

    pub fn text(&self, fleet: &PublicKey) -> String {
        let mut bytes = encode(&(&self.read, Trailing(self.erasures)));
        bytes.extend(checksum(fleet, &bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    /// Goes back before the positions that the log lacks, and returns how many they are. Until they return, the follower
    /// may be given older versions of their records, so it must be told of them again.
    pub fn rewind_to(&mut self, log: &Log) -> u64 {
        let before = self.read.total();
        let shared = self.read.iter().map(|(stream, n)| (stream, n.min(log.vector().get(stream))));
        self.read = shared.filter(|&(_, n)| n > 0).collect();
        before - self.read.total()
    }

    pub fn is_at_end_of(&self, log: &Log) -> bool {
        self.read.covers(log.vector())
    }

    /// Passes up to `limit` updates in the log's order, and returns their records. It never passes one that it cannot read.
    pub fn advance(&mut self, disk: &dyn Disk, log: &Log, limit: u32) -> Result<Vec<RecordId>, Refusal> {
        let (mut records, mut room) = (Vec::new(), limit);
        if self.is_at_end_of(log) {
            return Ok(records);
        }
        for (_, item) in log.items_from(0) {
            let (Span { stream, last, .. }, passed) = (item.span, self.read.get(item.span.stream));
            if passed >= last {
                continue;
            }
            let span = Span { stream, first: passed + 1, last: last.min(passed.saturating_add(room)) };
            if !log.visit(disk, span, |_, update| records.push(update.record())) {
                return Err(Refusal::CatchingUp);
            }
            self.read.raise(stream, span.last);
            room -= span.last - passed;
            if room == 0 {
                return Ok(records);
            }
        }
        if self.is_at_end_of(log) { Ok(records) } else { Err(Refusal::CatchingUp) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use floodline_api::{Follow, Reply, Request};
    use floodline_disk::Table;
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use serde_json::{Value, json};

    use super::*;
    use crate::testbed::Testbed;

    /// Keeps the `place` of each record.
    #[derive(Default)]
    struct Follower {
        cursor: Option<String>,
        places: BTreeMap<RecordId, Value>,
    }

    impl Follower {
        /// Returns how many records came, and how far the cursor was rewound.
        fn catch_up(&mut self, bed: &mut Testbed, device: usize, limit: u32) -> Result<(usize, u64), Refusal> {
            let (mut came, mut rewound) = (0, 0);
            loop {
                let request =
                    Request::Changes(Follow { cursor: self.cursor.clone(), limit: Some(limit), from_now: false });
                let Reply::Changes(page) = bed.try_to_ask(device, request)? else { panic!("that is not a page") };
                (came, rewound, self.cursor) = (came + page.records.len(), rewound + page.rewound, Some(page.cursor));
                self.places.extend(page.records.iter().map(|it| (it.id, it.value("place").unwrap().clone())));
                if !page.more {
                    return Ok((came, rewound));
                }
            }
        }
    }

    fn valley() -> Testbed {
        Testbed::divided(&[(Shelter, Some(0)), (Shelter, Some(0)), (Truck, Some(0))])
    }

    #[test]
    fn a_follower_that_starts_from_now_gets_only_later_changes() {
        let mut bed = valley();
        bed.create(0, json!({"place": "Hall"}));
        let start = Request::Changes(Follow { from_now: true, ..Follow::default() });
        let Reply::Changes(page) = bed.ask(0, start) else { panic!("that is not a page") };
        assert!(page.records.is_empty() && !page.more);
        let later = bed.create(0, json!({"place": "Mill"}));
        let mut follower = Follower { cursor: Some(page.cursor), ..Follower::default() };
        assert_eq!(follower.catch_up(&mut bed, 0, 9), Ok((1, 0)));
        assert_eq!(follower.places, [(later, json!("Mill"))].into());
    }

    #[test]
    fn each_change_comes_once_across_sealing_a_restart_and_a_move_to_another_shelter() {
        let (mut bed, mut follower) = (valley(), Follower::default());
        let first = [0, 0, 0].map(|device| bed.create(device, json!({"place": "Hall"})));
        assert_eq!(follower.catch_up(&mut bed, 0, 2), Ok((3, 0)));
        // The pass seals these into the segment that the follower has read half of.
        (0..4).for_each(|_| _ = bed.create(0, json!({"place": "Mill"})));
        bed.create(1, json!({"place": "Pier"}));
        [1, 0].into_iter().for_each(|camp| bed.meet(2, camp));
        bed.restart(0, false);
        assert_eq!(follower.catch_up(&mut bed, 0, 3), Ok((5, 0)));
        assert_eq!(follower.catch_up(&mut bed, 0, 3), Ok((0, 0)));

        bed.meet(2, 1);
        bed.edit(1, first[1], json!({"set": {"place": "Clinic"}}));
        assert_eq!(follower.catch_up(&mut bed, 1, 1), Ok((1, 0)));
        assert_eq!((follower.places.len(), &follower.places[&first[1]]), (8, &json!("Clinic")));
    }

    #[test]
    fn what_a_shelter_has_lost_is_reported_and_comes_again_when_it_returns() {
        let (mut bed, mut follower) = (valley(), Follower::default());
        let ana = bed.create(1, json!({"place": "Hall"}));
        [1, 0].into_iter().for_each(|camp| bed.meet(2, camp));
        assert_eq!(follower.catch_up(&mut bed, 0, 9), Ok((1, 0)));

        bed.wipe(0);
        // This has the offset in the log that the follower has passed.
        let bo = bed.create(0, json!({"place": "Mill"}));
        assert_eq!(follower.catch_up(&mut bed, 0, 9), Ok((1, 1)));
        follower.places.remove(&ana);
        bed.meet(2, 0);
        assert_eq!(follower.catch_up(&mut bed, 0, 9), Ok((1, 0)));
        assert_eq!(follower.places, [(ana, json!("Hall")), (bo, json!("Mill"))].into());
    }

    #[test]
    fn a_follower_misses_nothing_when_a_repair_takes_segments_that_it_has_yet_to_read() {
        let (mut bed, mut follower) = (valley(), Follower::default());
        let ana = bed.create(1, json!({"place": "Hall"}));
        [1, 0].into_iter().for_each(|camp| bed.meet(2, camp));
        assert_eq!(follower.catch_up(&mut bed, 0, 9), Ok((1, 0)));
        bed.edit(1, ana, json!({"set": {"place": "Clinic"}}));
        [1, 0].into_iter().for_each(|camp| bed.meet(2, camp));
        bed.read(0, ana);

        bed.repair(0, |table, _| table == Table::Segments);
        assert_eq!(follower.catch_up(&mut bed, 0, 9), Err(Refusal::CatchingUp));
        bed.meet(2, 0);
        assert_eq!(follower.catch_up(&mut bed, 0, 9), Ok((1, 0)));
        assert_eq!(follower.places[&ana], "Clinic");
    }

    #[test]
    fn a_cursor_that_is_cut_or_empty_is_refused_and_only_a_shelter_has_a_feed() {
        let (mut bed, mut follower) = (Testbed::new(&[Shelter, Handheld]), Follower::default());
        bed.create(0, json!({"place": "Hall"}));
        assert_eq!(follower.catch_up(&mut bed, 1, 9), Err(Refusal::NotAShelter));
        follower.catch_up(&mut bed, 0, 9).unwrap();
        let whole = follower.cursor.clone().unwrap();
        for length in 0..whole.len() {
            follower.cursor = Some(whole[..length].into());
            assert!(matches!(follower.catch_up(&mut bed, 0, 9), Err(Refusal::Invalid(_))));
        }
    }
}

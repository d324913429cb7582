//! The cursor of the feed of changes.
//!
//! It is a version vector: how far the follower has read each stream. A position means the same update on every disk,
//! whereas a log's own order and offsets change with a repair or a restore. So the shelter stores nothing for a cursor.

use std::collections::BTreeSet;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use floodline_api::Refusal;
use floodline_disk::Disk;
use floodline_fleet::PublicKey;
use floodline_record::{DeviceId, RecordId, Update};
use serde::{Deserialize, Serialize};

use super::Presenter;
use super::told::{Told, print_of_erasures};
use crate::erasure::Clerk;
use crate::index::Mentions;
use crate::log::Log;
use crate::membership::Membership;
use crate::storage::rows::{decode, encode, fingerprint};
use crate::storage::trailing::Trailing;
use crate::version::{Span, VersionVector};

/// A page looks through at most so many old updates for those of a device that has been revoked.
const MAX_RECHECKED: u32 = 8192;

pub(super) struct Cursor {
    read: VersionVector,
    told: Told,
    recheck: Option<Recheck>,
}

/// A second pass over the log, for the records whose flags a revocation, or its annulment, has changed.
#[derive(Serialize, Deserialize)]
struct Recheck {
    devices: BTreeSet<DeviceId>,
    read: VersionVector,
}

/// Release 0.3.0 reads only the positions and the print.
type Stored = (VersionVector, Trailing<([u8; 8], Trailing<(Told, Option<Recheck>)>)>);

/// The records of one page.
pub(super) struct Page {
    pub records: Vec<RecordId>,
    /// How many updates and erasures the follower had been given that this shelter lacks.
    pub rewound: u64,
}

/// It catches a cursor that has been cut or mistyped, or is another fleet's. It need not stop a forger, who would only
/// mislead themselves.
fn checksum(fleet: &PublicKey, bytes: &[u8]) -> [u8; 8] {
    fingerprint(&("feed cursor 1", fleet, bytes))
}

/// Passes updates in the log's order, up to `end`, for as long as there is `room`. It never passes one that it cannot read.
/// `takes_room` is called with each.
fn advance(
    disk: &dyn Disk,
    log: &Log,
    (read, end): (&mut VersionVector, &VersionVector),
    mut room: u32,
    mut takes_room: impl FnMut(&Update) -> bool,
) -> Result<(), Refusal> {
    if read.covers(end) {
        return Ok(());
    }
    let mut left = MAX_RECHECKED.max(room);
    for (_, item) in log.items_from(0) {
        let Span { stream, last, .. } = item.span;
        let (passed, last) = (read.get(stream), last.min(end.get(stream)));
        if passed >= last {
            continue;
        }
        let mut reached = passed;
        let is_readable = log.visit(disk, Span { stream, first: passed + 1, last }, |n, update| {
            if room > 0 && left > 0 {
                (reached, room, left) = (n, room - u32::from(takes_room(update)), left - 1);
            }
        });
        if !is_readable {
            return Err(Refusal::CatchingUp);
        }
        read.raise(stream, reached);
        if room == 0 || left == 0 {
            return Ok(());
        }
    }
    if read.covers(end) { Ok(()) } else { Err(Refusal::CatchingUp) }
}

impl Cursor {
    /// For a new follower. Whatever it is given from now on is as the present rulings have it.
    pub fn after(read: VersionVector, membership: &Membership) -> Self {
        Self { read, told: Told::of(membership), recheck: None }
    }

    pub fn parse(text: &str, membership: &Membership) -> Result<Self, Refusal> {
        let bytes = URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let checked = bytes.split_last_chunk().filter(|(body, sum)| checksum(&membership.fleet.root, body) == **sum);
        let (read, Trailing(rest)): Stored = checked.and_then(|(body, _)| decode(body)).ok_or_else(|| {
            Refusal::Invalid("that is not a cursor of this fleet: send the last one unchanged, or none to start".into())
        })?;
        let (told, recheck) = match rest {
            Some((_, Trailing(Some(named)))) => named,
            rest => (Told::of_print(rest.map(|(print, _)| print), membership), None),
        };
        Ok(Self { read, told, recheck })
    }

    pub fn into_text(self, membership: &Membership) -> String {
        let (print, has_more) = (print_of_erasures(membership), !self.told.is_empty() || self.recheck.is_some());
        let rest = has_more.then(|| (print.unwrap_or_default(), Trailing(Some((self.told, self.recheck)))));
        let mut bytes = encode::<Stored>(&(self.read, Trailing(rest)));
        bytes.extend(checksum(&membership.fleet.root, &bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn is_at_end_of(&self, log: &Log) -> bool {
        self.read.covers(log.vector()) && self.recheck.is_none()
    }

    /// Moves on by up to `limit` updates.
    pub fn turn_page(&mut self, shelter: Presenter, limit: u32) -> Result<Page, Refusal> {
        let (disk, log, membership) = (shelter.local.disk, shelter.local.log, shelter.membership);
        let before = std::mem::replace(&mut self.told, Told::of(membership));
        let rewound = self.rewind(&shelter, before.erasures_missing_from(&self.told));
        // A lost update may have lifted a mark, and the follower must not go on showing somebody whom the shelter withholds.
        let marks = if rewound > 0 { log.index().marks() } else { Vec::new() };
        let mut records = Vec::from_iter(marks.into_iter().map(|mark| mark.entry.record));
        records.retain(|&id| shelter.local.own_copy(id).is_some());

        if let Some(mut devices) = before.changed_devices(&self.told) {
            devices.extend(self.recheck.take().into_iter().flat_map(|unfinished| unfinished.devices));
            self.recheck = Some(Recheck { devices, read: VersionVector::default() });
        }
        if let Some(Recheck { devices, read }) = &mut self.recheck {
            advance(disk, log, (read, &self.read), limit, |update| {
                let is_due = [update.id, update.original()]
                    .into_iter()
                    .any(|id| devices.contains(&id.writer.device) || membership.is_unproved(id));
                records.extend(is_due.then(|| update.record()));
                is_due
            })?;
            self.recheck.take_if(|recheck| recheck.read.covers(&self.read));
        }

        // A record's arrival, or a verdict on a link, can change which other records an erasure hides.
        let (clerk, mut relinked) = (Clerk(shelter), BTreeSet::new());
        advance(disk, log, (&mut self.read, log.vector()), limit, |update| {
            records.push(update.record());
            if !membership.erasures.is_empty() && !Mentions::in_update(update).links.is_empty() {
                relinked.extend((!update.is_create() || clerk.hides_record(update.id)).then(|| update.record()));
            }
            true
        })?;
        for (id, case) in membership.erasures.iter() {
            let is_news = before.is_news(&self.told, id);
            if is_news || !relinked.is_empty() {
                let tied = clerk.records_tied_to(&case.dossier().order);
                records.extend(tied.iter().filter(|_| is_news || !tied.is_disjoint(&relinked)));
            }
        }
        let mut listed = BTreeSet::new();
        records.retain(|&id| listed.insert(id));
        Ok(Page { records, rewound })
    }

    /// Goes back before the positions that the log lacks, so that their records come again if they return. Returns how many
    /// they are, together with the `lost_erasures`.
    ///
    /// The shelter cannot tell which records those changed. So if they may be gone for good, every record comes again.
    fn rewind(&mut self, Presenter { local, membership, .. }: &Presenter, lost_erasures: u64) -> u64 {
        let (lacked, total) = (self.read.beyond(local.log.vector()), self.read.total());
        let shared = self.read.iter().map(|(stream, n)| (stream, n.min(local.log.vector().get(stream))));
        self.read = shared.filter(|&(_, n)| n > 0).collect();
        let rewound = total - self.read.total() + lost_erasures;
        let has_lost_a_disk = |hub: DeviceId| hub == local.me.device || membership.is_lost(hub);
        if lost_erasures > 0 || lacked.iter().any(|(stream, _)| has_lost_a_disk(stream.0.device)) {
            (self.read, self.recheck) = (VersionVector::default(), None);
        }
        rewound
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use floodline_api::{ChangedRecords, ErasureRuling, Follow, Reply, Request};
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

    fn page(bed: &mut Testbed, device: usize, cursor: Option<&ChangedRecords>, limit: u32) -> ChangedRecords {
        let follow = Follow { cursor: cursor.map(|it| it.cursor.clone()), limit: Some(limit), from_now: false };
        let Reply::Changes(page) = bed.ask(device, Request::Changes(follow)) else { panic!("that is not a page") };
        page
    }

    fn ids(page: &ChangedRecords) -> Vec<RecordId> {
        page.records.iter().map(|view| view.id).collect()
    }

    fn erase(bed: &mut Testbed, record: RecordId) -> floodline_api::ErasureId {
        let order = serde_json::from_value(json!({"entries": [record], "staff": "Rosa"})).unwrap();
        let Reply::Erasure(erasure) = bed.ask(0, Request::Erasure(ErasureRuling::Order(order))) else {
            panic!("no order")
        };
        erasure.id
    }

    fn undo(bed: &mut Testbed, id: floodline_api::ErasureId) {
        bed.ask(
            0,
            Request::Erasure(ErasureRuling::Undo(id, serde_json::from_value(json!({"staff": "Rosa"})).unwrap())),
        );
    }

    #[test]
    fn a_follower_is_given_only_the_erasures_and_undos_that_it_has_not_been_told_of() {
        let mut bed = valley();
        let [ana, bo] = [(); 2].map(|()| bed.create(0, json!({"place": "Hall"})));
        let first = erase(&mut bed, ana);
        undo(&mut bed, first);
        let from_now = Request::Changes(Follow { from_now: true, ..Follow::default() });
        let Reply::Changes(start) = bed.ask(0, from_now) else { panic!("that is not a page") };
        assert_eq!((ids(&start), &start.erased), (vec![], &vec![]));

        let second = erase(&mut bed, bo);
        let erased = page(&mut bed, 0, Some(&start), 9);
        assert_eq!((ids(&erased), &erased.erased), (vec![], &vec![bo]));
        undo(&mut bed, second);
        let undone = page(&mut bed, 0, Some(&erased), 9);
        assert_eq!((ids(&undone), ids(&page(&mut bed, 0, Some(&undone), 9))), (vec![bo], vec![]));
    }

    #[test]
    fn a_record_comes_again_at_a_shelter_that_has_never_heard_of_its_erasure() {
        let mut bed = valley();
        let ana = bed.create(0, json!({"place": "Hall"}));
        bed.meet(0, 1);
        erase(&mut bed, ana);
        let told = page(&mut bed, 0, None, 9);
        assert_eq!(told.erased, [ana]);
        let elsewhere = page(&mut bed, 1, Some(&told), 9);
        assert_eq!((ids(&elsewhere), elsewhere.rewound), (vec![ana], 1));
        bed.meet(0, 1);
        assert_eq!(page(&mut bed, 1, Some(&elsewhere), 9).erased, [ana]);
    }

    #[test]
    fn a_revocation_brings_each_record_that_it_flags_and_no_other() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let [edited, _] = [(); 2].map(|()| bed.create(0, json!({"place": "Hall"})));
        let made = [(); 2].map(|()| bed.create(1, json!({"place": "Mill"})));
        bed.edit(1, edited, json!({"set": {"age": 4}}));
        bed.meet(1, 0);
        let (mut last, mut flagged) = (page(&mut bed, 0, None, 9), BTreeMap::new());
        let phone = bed.devices[1].me.device;
        bed.ask(0, Request::Revoke(phone));
        while {
            last = page(&mut bed, 0, Some(&last), 1);
            flagged.extend(last.records.iter().map(|view| (view.id, view.revoked)));
            assert!(last.records.len() <= 1);
            last.more
        } {}
        assert_eq!(flagged, [made[0], made[1], edited].map(|id| (id, true)).into());
        assert_eq!(ids(&page(&mut bed, 0, Some(&last), 9)), []);
    }

    #[test]
    fn a_follower_is_given_what_its_shelter_shows_after_losing_its_own_last_edits() {
        let (mut bed, mut follower) = (valley(), Follower::default());
        let ana = bed.create(0, json!({"place": "Hall"}));
        let backup = bed.fill_drive(0);
        bed.edit(0, ana, json!({"set": {"place": "Mill"}}));
        assert_eq!(follower.catch_up(&mut bed, 0, 9), Ok((1, 0)));
        bed.wipe(0);
        bed.take_drive(0, &backup, crate::Source::Own);
        assert_eq!((follower.catch_up(&mut bed, 0, 9), &follower.places[&ana]), (Ok((1, 1)), &json!("Hall")));
    }

    #[test]
    fn a_mark_comes_again_at_a_shelter_that_lacks_its_lifting() {
        let mut bed = valley();
        let [ana, _] = [true, false].map(|withheld| bed.create(0, json!({"name": "Ana Ruiz", "withheld": withheld})));
        bed.meet(0, 1);
        bed.edit(0, ana, json!({"set": {"withheld": false}}));
        let lifted = page(&mut bed, 0, None, 9);
        let elsewhere = page(&mut bed, 1, Some(&lifted), 9);
        assert_eq!((elsewhere.records[0].id, elsewhere.records[0].value("withheld")), (ana, Some(&json!(true))));
    }

    #[test]
    fn a_cursor_of_release_0_3_0_goes_on_and_that_release_reads_ours() {
        let mut bed = valley();
        let ana = bed.create(0, json!({"place": "Hall"}));
        erase(&mut bed, ana);
        let mut told = page(&mut bed, 0, None, 9);
        let (bytes, membership) = (URL_SAFE_NO_PAD.decode(&told.cursor).unwrap(), &bed.devices[0].membership);
        let old: (VersionVector, Trailing<[u8; 8]>) = decode(&bytes[..bytes.len() - 8]).unwrap();
        assert_eq!(old.1.0, print_of_erasures(membership));
        let body = encode(&old);
        told.cursor = URL_SAFE_NO_PAD.encode([&body[..], &checksum(&membership.fleet.root, &body)].concat());
        let next = page(&mut bed, 0, Some(&told), 9);
        assert_eq!((next.records.len(), next.erased.len(), next.rewound), (0, 0, 0));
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

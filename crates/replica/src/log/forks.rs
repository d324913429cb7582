//! Noticing that a device has signed two histories: two updates under one id, or two entries for one position.
//!
//! Only a modified program does that, and nothing here mends it. A shelter that comes to hold both signatures names the
//! device in its status, so that people can revoke it and correct the records.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::Fork;
use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{DeviceId, MAX_PACKED, RecordId, Update};

use crate::Millis;
use crate::context::Context;
use crate::link::fault::Fault;
use crate::log::indexed::IndexedLog;
use crate::log::{Chain, Item, Sealed};
use crate::membership::Membership;
use crate::storage::rows::{Rows, decode, encode};
use crate::timers::Timer;
use crate::version::{Position, VersionVector};

/// Begins the key of each such device's row, which lists the records that are known to be affected.
const FORKED: &[u8] = b"forked ";
/// The row that says how far the repeats in each stream have been compared with their originals.
pub(crate) const COMPARED: &[u8] = b"compared";
const MAX_RECORDS: usize = 64;
/// A step reads repeats from this many items at most, since clients wait meanwhile.
const ITEMS_A_STEP: usize = 256;
const BETWEEN_STEPS: Millis = Millis::seconds(10);

fn note_fork(disk: &mut dyn Disk, device: DeviceId, records: &[RecordId]) {
    let key = [FORKED, &encode(&device)].concat();
    let mut known: BTreeSet<RecordId> = disk.load(Table::State, &key).unwrap_or_else(|| {
        tracing::warn!(device = device.0, "a device has signed two histories: see `floodline status`");
        BTreeSet::new()
    });
    known.extend(records.iter().take(MAX_RECORDS.saturating_sub(known.len())));
    disk.save(Table::State, &key, &known);
}

/// The items whose repeats the next step compares, and whether more are left.
///
/// A step looks through the whole log for originals, so it takes as many repeats as an edition can have. It takes whole
/// items, so that each is opened once however its repeats are scattered.
fn next_to_compare<'a>(log: &'a IndexedLog, compared: &VersionVector) -> (Vec<&'a Item>, bool) {
    let is_due = |item: &&Item| item.repeats.last().is_some_and(|&(n, _)| n > compared.get(item.span.stream));
    let mut left = log.items_from(0).map(|(_, item)| item).filter(is_due).peekable();
    let (mut due, mut repeats) = (Vec::new(), 0);
    while let Some(item) = left.next_if(|_| due.len() < ITEMS_A_STEP && repeats < MAX_PACKED) {
        repeats += item.repeats.len();
        due.push(item);
    }
    (due, left.peek().is_some())
}

/// Compares some of the updates that the log took for repeats with those that it had under their ids.
pub(crate) fn compare_repeats(cx: &mut Context, role: Role, log: &IndexedLog) {
    if role != Role::Shelter {
        return;
    }
    let mut compared: VersionVector = cx.disk.load(Table::State, COMPARED).unwrap_or_default();
    let (due, has_more) = next_to_compare(log, &compared);
    if due.is_empty() {
        return;
    }
    let mut repeats: BTreeMap<_, Vec<Update>> = BTreeMap::new();
    for item in due {
        log.visit(&*cx.disk, item.span, |n, update| {
            if item.repeats.binary_search(&(n, update.id)).is_ok() {
                repeats.entry(update.id).or_default().push(update.clone());
            }
        });
        compared.raise(item.span.stream, item.span.last);
    }
    let mut forks = Vec::new();
    log.visit_originals(&*cx.disk, repeats.keys().copied().collect(), |original| {
        let others =
            repeats[&original.id].iter().filter(|&repeat| !repeat.is_copy_of(original) && !original.is_copy_of(repeat));
        forks.extend(others.map(|other| (original.id.writer.device, [original.record(), other.record()])));
    });
    for (device, records) in forks {
        note_fork(&mut *cx.disk, device, &records);
    }
    cx.disk.save(Table::State, COMPARED, &compared);
    if has_more {
        cx.timers.set(Timer::CompareRepeats, cx.now + BETWEEN_STEPS);
    }
}

pub(crate) fn known(disk: &dyn Disk, membership: &Membership) -> Vec<Fork> {
    let mut forks = Vec::new();
    disk.each(Table::State, FORKED, |key, records| {
        forks.extend(decode(key).map(|it: DeviceId| Fork { device: it.0, name: membership.name(it), records }));
    });
    forks
}

/// Checks that a verified segment goes on from the entry that the log has at the position before it.
pub(crate) fn check_continuity(
    disk: &mut dyn Disk,
    role: Role,
    log: &IndexedLog,
    membership: &Membership,
    segment: &[u8],
) {
    if role != Role::Shelter {
        return;
    }
    let Some(Sealed { span, proof, .. }) = decode(segment) else { return };
    if proof.before == Chain::default() {
        // It claims to follow nothing. Each segment of a starting state that the lab makes is like that.
        return;
    }
    let previous = Position { stream: span.stream, n: span.first - 1 };
    let signer = membership.signer_of(span.stream);
    // The hub's signature on that entry is over the hash that this segment must start from.
    if let Some(earlier) = log.proof_at(disk, previous)
        && earlier.verify_positions_by(signer, membership, previous, proof.before) == Err(Fault::Forged)
    {
        note_fork(disk, signer, &[]);
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Reply, Request};
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::UpdateId;
    use serde_json::{Value, json};

    use super::*;
    use crate::TIDY_EVERY;
    use crate::link::LOCAL;
    use crate::testbed::Testbed;

    const NORTH: usize = 0;
    const SOUTH: usize = 1;
    const PHONE: usize = 2;

    /// The same seeds give the phone's copy in the second fleet the same key, and the same number for its run.
    fn two_fleets() -> [Testbed; 2] {
        [(); 2].map(|()| Testbed::new(&[Shelter, Shelter, Handheld]))
    }

    fn forks(bed: &mut Testbed, shelter: usize) -> Vec<(String, Vec<RecordId>)> {
        let Reply::Status(status) = bed.ask(shelter, Request::Status) else { panic!("there is always a status") };
        status.forks.into_iter().map(|fork| (fork.name, fork.records)).collect()
    }

    /// The phone gives each shelter many equal writes, and then one with these fields under one id. The shelters meet.
    fn hand_in_twice(first: Value, second: Value) -> (Testbed, UpdateId) {
        let [mut bed, mut copy] = two_fleets();
        let mut ids = Vec::new();
        for (fleet, last) in [(&mut bed, first), (&mut copy, second)] {
            ids = (0..ITEMS_A_STEP + 10).map(|n| fleet.create(PHONE, json!({"age": n}))).collect();
            ids.push(fleet.create(PHONE, last));
        }
        for &id in &ids {
            let handed = |phone: &crate::Replica| phone.outbox.handed(&*phone.cx.disk, id).unwrap();
            let (mut first, mut second) = (handed(&bed.devices[PHONE]), handed(&copy.devices[PHONE]));
            (first.needs, second.needs) = Default::default();
            bed.devices[NORTH].take_waiting(LOCAL, first).unwrap();
            bed.devices[SOUTH].take_waiting(LOCAL, second).unwrap();
        }
        bed.meet(NORTH, SOUTH);
        bed.restart(SOUTH, false);
        bed.wait(TIDY_EVERY + Millis::minutes(1));
        assert_eq!(bed.devices[SOUTH].log.repeats().count(), ids.len());
        (bed, ids[ids.len() - 1])
    }

    #[test]
    fn both_shelters_name_a_device_that_signed_two_updates_under_one_id() {
        let (mut bed, ana) = hand_in_twice(json!({"status": "dead"}), json!({"status": "alive"}));
        bed.restart(NORTH, false);
        for shelter in [NORTH, SOUTH] {
            assert_eq!(forks(&mut bed, shelter), [("handheld-2".into(), vec![ana])]);
        }
        // This is what the status advises.
        bed.wait(Millis::minutes(1));
        bed.edit(NORTH, ana, json!({"set": {"status": "missing"}}));
        bed.meet(NORTH, SOUTH);
        assert_eq!(bed.devices[NORTH].local().own_copy(ana), bed.devices[SOUTH].local().own_copy(ana));
    }

    #[test]
    fn a_write_that_is_handed_in_twice_is_no_fork() {
        let (mut bed, _) = hand_in_twice(json!({"status": "alive"}), json!({"status": "alive"}));
        assert!(forks(&mut bed, NORTH).is_empty() && forks(&mut bed, SOUTH).is_empty());
    }

    /// As its own hub, the phone gives its first position to `first` for the north, and to `second` for the south.
    fn place_twice(first: &str, second: &str) -> (Testbed, RecordId) {
        let [mut bed, mut copy] = two_fleets();
        let ana = bed.create(PHONE, json!({"status": first}));
        copy.create(PHONE, json!({"status": second}));
        bed.meet(PHONE, NORTH);
        copy.meet(PHONE, NORTH);
        std::mem::swap(&mut bed.devices[PHONE], &mut copy.devices[PHONE]);
        bed.meet(PHONE, SOUTH);
        (bed, ana)
    }

    #[test]
    fn a_shelter_names_a_hub_whose_stream_goes_on_from_another_history() {
        for (second, named) in [("alive", vec![("handheld-2".into(), vec![])]), ("dead", vec![])] {
            let (mut bed, _) = place_twice("dead", second);
            bed.create(PHONE, json!({"status": "seen"}));
            bed.meet(PHONE, SOUTH);
            bed.meet(SOUTH, NORTH);
            assert_eq!(forks(&mut bed, NORTH), named);
            assert!(forks(&mut bed, SOUTH).is_empty());
        }
    }

    #[test]
    #[should_panic(expected = "the shelters differ, and neither says so")]
    fn known_bug_shelters_notice_two_histories_of_one_length() {
        let (mut bed, ana) = place_twice("dead", "alive");
        bed.meet(SOUTH, NORTH);
        bed.wait(TIDY_EVERY + Millis::minutes(1));
        let agree = bed.devices[NORTH].local().own_copy(ana) == bed.devices[SOUTH].local().own_copy(ana);
        let is_noticed = [NORTH, SOUTH].into_iter().any(|shelter| !forks(&mut bed, shelter).is_empty());
        assert!(agree || is_noticed, "the shelters differ, and neither says so");
    }
}

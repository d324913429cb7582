//! What a backlog costs a hub, in counts that are the same on any machine. Ten times the backlog, or ten times the
//! members, may cost about ten times as much, and no more.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use floodline_disk::{Disk, DiskError, MemoryDisk, Table};
use floodline_fleet::Role::{self, Handheld, Shelter};
use floodline_record::UpdateId;
use serde_json::json;

use crate::custody::Standing;
use crate::link::LOCAL;
use crate::testbed::Testbed;
use crate::{Millis, Replica};

const DESK: usize = 0;

/// Counts the rows that are read from some tables.
struct CountingDisk {
    disk: Box<dyn Disk>,
    tables: Vec<Table>,
    rows: Arc<AtomicU64>,
}

impl CountingDisk {
    fn count(&self, table: Table) {
        self.rows.fetch_add(self.tables.contains(&table).into(), Ordering::Relaxed);
    }
}

impl Disk for CountingDisk {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.count(table);
        self.disk.get(table, key)
    }

    fn scan(&self, table: Table, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.disk.scan(table, from, &mut |key, value| {
            self.count(table);
            visit(key, value)
        });
    }

    fn report_undecodable(&self, table: Table, key: &[u8]) {
        self.disk.report_undecodable(table, key);
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.disk.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.disk.delete(table, key);
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.disk.commit()
    }

    fn bytes(&self, table: Table) -> u64 {
        self.disk.bytes(table)
    }

    fn capacity(&self) -> u64 {
        self.disk.capacity()
    }

    fn room(&self) -> u64 {
        self.disk.room()
    }
}

fn count_reads(bed: &mut Testbed, device: usize, tables: &[Table]) -> Arc<AtomicU64> {
    let (rows, slot) = (Arc::<AtomicU64>::default(), &mut bed.devices[device].cx.disk);
    let disk = std::mem::replace(slot, Box::new(MemoryDisk::new(0)));
    *slot = Box::new(CountingDisk { disk, tables: tables.to_vec(), rows: rows.clone() });
    rows
}

fn camp(phones: usize) -> Testbed {
    Testbed::new(&Vec::<Role>::from_iter([Shelter].into_iter().chain((0..phones).map(|_| Handheld))))
}

fn received_by(device: &Replica) -> u64 {
    [&device.tally.camp, &device.tally.contact].into_iter().flat_map(|it| it.by_purpose()).map(|(_, bytes)| bytes).sum()
}

/// All that has crossed the camp's links, in either direction.
fn bytes_received(bed: &Testbed) -> u64 {
    bed.devices.iter().map(received_by).sum()
}

fn wait_until(bed: &mut Testbed, what: &str, is_so: impl Fn(&Testbed) -> bool) {
    for _ in 0..120 {
        if is_so(bed) {
            return;
        }
        bed.wait(Millis::seconds(1));
    }
    panic!("two minutes have passed, and it is not so that {what}");
}

fn are_custodied(bed: &Testbed) -> bool {
    bed.devices.iter().all(|device| device.outbox.writes().all(|own| own.standing() > Standing::Saved))
}

fn check_in(bed: &mut Testbed, phone: usize, count: usize) -> Vec<UpdateId> {
    (0..count).map(|n| bed.create(phone, json!({"name": format!("Guest {phone} {n}"), "age": n % 90}))).collect()
}

/// The camp's bytes and the hub's rows read for each write, when phones that have written alone all come back.
fn cost_of_returning(phones: usize, each: usize) -> [u64; 2] {
    let (mut bed, writes) = (camp(phones), (phones * each) as u64);
    (1..=phones).for_each(|phone| drop(check_in(&mut bed, phone, each)));
    let rows = count_reads(&mut bed, DESK, &Table::ALL);
    bed.gather();
    wait_until(&mut bed, "every write is custodied", are_custodied);
    assert_eq!(bed.devices[DESK].log.vector().total(), writes, "some writes were placed again");
    [bytes_received(&bed) / writes, rows.load(Ordering::Relaxed) / writes]
}

#[test]
fn a_write_costs_no_more_when_ten_times_as_many_come_back_or_ten_times_the_phones_bring_them() {
    let [bytes, rows] = cost_of_returning(3, 100);
    assert!(bytes <= 700 && rows <= 10, "a write costs {bytes} bytes, and {rows} rows");
    for (phones, each) in [(3, 1000), (30, 100)] {
        let [more_bytes, more_rows] = cost_of_returning(phones, each);
        assert!(
            more_bytes <= bytes * 3 / 2 && more_rows <= rows * 3 / 2 + 1,
            "with {phones} phones of {each}, a write costs {more_bytes} bytes and {more_rows} rows, against {bytes} and {rows}"
        );
    }
}

/// A phone's writes all follow one that nobody has. Returns them once the hub and both keepers hold them.
fn camp_with_held_back_writes(count: usize) -> (Testbed, Vec<UpdateId>) {
    let (mut bed, writer) = (camp(6), 6);
    let phone = &mut bed.devices[writer];
    // It is not its own hub, so it places nothing.
    phone.duty = crate::camp::election::Duty::Searching { until: Millis::hours(1) };
    let lost = check_in(&mut bed, writer, 1)[0];
    let writes = check_in(&mut bed, writer, count);
    let phone = &mut bed.devices[writer];
    let nowhere = crate::version::Position { stream: phone.stream, n: u32::MAX };
    phone.outbox.note_taken(&mut *phone.cx.disk, lost, Some(nowhere), None, Millis(0));
    phone.outbox.advance(&mut *phone.cx.disk, lost, Standing::Settled, &Default::default());
    bed.gather();
    bed.wait(Millis::seconds(70));
    let holders = bed.devices.iter().filter(|it| writes.iter().all(|&id| it.waiting.has_unplaced(id)));
    assert!(holders.count() >= 2);
    (bed, writes)
}

#[test]
fn a_held_back_write_crosses_each_link_once_though_every_member_joins_again() {
    let (mut bed, writes) = camp_with_held_back_writes(1000);
    let whole = crate::storage::rows::encode(&bed.devices[DESK].waiting.load(&*bed.devices[DESK].cx.disk, writes[0]));
    let crossing = (whole.len() * writes.len()) as u64;
    let at_first = bytes_received(&bed);
    assert!(at_first < 4 * crossing, "{at_first} bytes have crossed, and the writes take {crossing}");

    let holders = Vec::from_iter((0..bed.devices.len()).filter(|&it| bed.devices[it].waiting.has_unplaced(writes[0])));
    let before = Vec::from_iter(bed.devices.iter().map(received_by));
    bed.devices[DESK].hang_up_all();
    bed.wait(Millis::seconds(70));
    assert_eq!(bed.devices[DESK].hub.members.len(), 7);
    assert!(holders.len() >= 3, "only {holders:?} hold the writes");
    for (device, before) in before.into_iter().enumerate() {
        // A keeper that is newly chosen gets its first copy.
        let is_new = !holders.contains(&device) && bed.devices[device].waiting.has_unplaced(writes[0]);
        let (again, most) = (received_by(&bed.devices[device]) - before, if is_new { 2 * crossing } else { crossing });
        assert!(again < most, "device {device} has had {again} more bytes, and the writes take {crossing}");
    }
}

#[test]
fn a_write_that_waits_for_nothing_changes_no_notice_of_held_back_writes() {
    let (mut bed, _) = camp_with_held_back_writes(300);
    let take_changed = |desk: &mut Replica| desk.waiting.take_changed(&desk.log, desk.stream);
    take_changed(&mut bed.devices[DESK]);
    for (phone, is_changed) in [(1, false), (6, true)] {
        check_in(&mut bed, phone, 1);
        bed.wait(Millis::seconds(1));
        let expected = is_changed.then_some(bed.devices[phone].me.device);
        assert_eq!(take_changed(&mut bed.devices[DESK]), Some(expected.into_iter().collect()));
    }
    let desk = &bed.devices[DESK];
    let notice = desk.waiting.held_back(&desk.log, &desk.stand_ins, &desk.membership).unwrap();
    assert_eq!((notice.writes, notice.waits_for), (301, vec!["handheld-6".into()]));
}

/// The segments that a hub reads when its members, whose caches all lack a long log, subscribe at once.
fn segments_read_for(phones: usize) -> u64 {
    let mut bed = camp(phones);
    let report = bed.create(DESK, json!({"name": "Ana Ruiz"}));
    bed.gather();
    bed.wait(Millis::seconds(30));
    (1..=phones).for_each(|phone| assert!(bed.read(phone, report).is_some()));
    bed.scatter();
    for round in 0..10 {
        bed.edit(DESK, report, json!({"set": {"age": round}}));
        check_in(&mut bed, DESK, 250);
        bed.devices[DESK].seal_all();
    }
    let is_served = |bed: &Testbed| bed.devices[1..].iter().all(|it| it.cache.cut.vector.total() > 2500);
    let segments = count_reads(&mut bed, DESK, &[Table::Segments]);
    bed.gather();
    wait_until(&mut bed, "every cache is up to date", is_served);
    assert!(bed.devices[DESK].links.upstream == Some(LOCAL));
    segments.load(Ordering::Relaxed)
}

#[test]
fn members_that_subscribe_together_share_the_decoding_of_the_log() {
    let (few, many) = (segments_read_for(3), segments_read_for(15));
    assert!(many <= 2 * few, "the hub read {few} segments for 3 members, and {many} for 15");
}
